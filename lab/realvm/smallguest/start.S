/* The start of a guest without an operating system. It maps 9 GiB, wakes the second processor, and
 * runs guest.c on both. That runs in user mode, which even a KVM without hardware support runs natively. */

#define CODE32 0x08
#define DATA 0x10
#define CODE64 0x18
#define USER_DATA 0x2b
#define USER_CODE 0x33
#define CR0_PAGING 0x80010033
#define CR4_PAE_AND_SSE 0x620
#define STACK_SIZE 8192
#define MULTIBOOT_MAGIC 0x1badb002
#define MULTIBOOT_HAS_ADDRESSES 0x10000

.text
multiboot_header:
        .long MULTIBOOT_MAGIC, MULTIBOOT_HAS_ADDRESSES, -(MULTIBOOT_MAGIC + MULTIBOOT_HAS_ADDRESSES)
        .long multiboot_header, multiboot_header, _edata, _end, multiboot_start

/* QEMU begins here. */
.code32
multiboot_start:
        lgdt gdt_pointer
        mov $start, %esi
        jmp enter_long_mode

/* Firecracker begins here. */
.code64
.globl start
start:
        mov $0xff, %al                  /* Mask all interrupts. */
        out %al, $0x21
        out %al, $0xa1
        mov $level4, %eax
        mov %rax, %cr3
        mov $trampoline, %esi
        mov $0x8000, %edi
        mov $trampoline_end - trampoline, %ecx
        rep movsb
        mov $0xfee00000, %ebx           /* Enable the APIC, and start the other processor at 0x8000. */
        movl $0x1ff, 0xf0(%rbx)
        movl $0xc4500, 0x300(%rbx)
        movl $0xc4608, 0x300(%rbx)
        lgdt gdt_pointer
        mov $CR4_PAE_AND_SSE, %eax
        mov %rax, %cr4
        mov $CR0_PAGING, %eax
        mov %rax, %cr0
        xor %ebp, %ebp
        mov $stacks + STACK_SIZE, %esp
        push $CODE64
        push $enter_user_mode
        lretq

.code16
trampoline:
        lgdtl %cs:gdt_pointer - trampoline
        mov $0x11, %eax
        mov %eax, %cr0
        ljmpl $CODE32, $second_start
gdt_pointer:
        .word gdt_end - gdt - 1
        .long gdt, 0
trampoline_end:

.code32
second_start:
        mov $1, %ebp
        mov $enter_user_mode, %esi

/* This goes on at the address in %esi. */
enter_long_mode:
        mov $DATA, %ax
        mov %ax, %ds
        mov %ax, %es
        mov %ax, %ss
        mov $CR4_PAE_AND_SSE, %eax
        mov %eax, %cr4
        mov $level4, %eax
        mov %eax, %cr3
        mov $0xc0000080, %ecx           /* EFER */
        rdmsr
        or $0x900, %eax
        wrmsr
        mov $CR0_PAGING, %eax
        mov %eax, %cr0
        ljmp $CODE64, $1f
.code64
1:      mov %esi, %esi
        jmp *%rsi

/* This calls run with the processor's number, which is in %ebp. */
enter_user_mode:
        mov %ebp, %edi
        imul $STACK_SIZE, %ebp, %esp
        add $stacks + STACK_SIZE - 8, %esp
        mov %rsp, %rax
        push $USER_DATA
        push %rax
        push $0x3202                    /* User mode may use the ports. */
        push $USER_CODE
        push $run
        iretq

.data
.align 8
gdt:
        .quad 0, 0x00cf9b000000ffff, 0x00cf93000000ffff, 0x00af9b000000ffff
        .quad 0, 0x00cff3000000ffff, 0x00affb000000ffff
gdt_end:

/* The page tables map each address to itself, in pages of 2 MiB. */
.align 4096
level4:
        .quad level3 + 0x27
.align 4096
level3:
        .set i, 0
        .rept 9
        .quad level2 + i * 4096 + 0x27
        .set i, i + 1
        .endr
.align 4096
level2:
        .set i, 0
        .rept 9 * 512
        .quad i * 0x200000 + 0xe7
        .set i, i + 1
        .endr
stacks:
        .fill 2 * STACK_SIZE

.section .note.GNU-stack, "", @progbits
