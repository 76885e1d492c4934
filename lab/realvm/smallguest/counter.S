# A guest that echoes its console. It turns "ask" into "answer", and each '#' into the next digit of a count in its memory.
	.globl start
start:	mov $0x3fd, %dx
1:	in %dx, %al
	test $1, %al
	jz 1b
	mov $0x3f8, %dx
	in %dx, %al
	cmp $'#', %al
	jne 2f
	incb count(%rip)
	mov count(%rip), %al
2:	cmp $'s', %al
	jne 3f
	mov $'n', %al
3:	cmp $'k', %al
	jne 4f
	.irp letter, 0x73, 0x77, 0x65
	mov $\letter, %al
	out %al, %dx
	.endr
	mov $'r', %al
4:	out %al, %dx
	jmp start
count:	.byte '0'
