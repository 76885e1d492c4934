// A guest that writes and verifies its memory on two processors, as its serial port tells it to.
//
// Each page above 16 MiB holds noise that follows from its number and its generation, or zeros in
// generation 0. The processors own alternate runs of 1 MiB. Each keeps a checksum of its pages'
// generations in a register, so memory that is whole but of another moment than the state also fails.
//
// A request is a letter and three numbers of 32 bits:
//   p                  only answers.
//   w FIRST COUNT      writes pages in order.
//   s SPAN COUNT RUN   rewrites COUNT of the first SPAN pages, in scattered runs. SPAN/RUN is a power of two.
//   c SPAN DELAY       keeps verifying and rewriting random pages between requests. A SPAN of 0 ends that.
//   b FIRST COUNT      gives pages to Firecracker's balloon, after which they are zeros. COUNT is a multiple of 256.
//   v COUNT            verifies the first COUNT pages, and the checksums.
// The answer is a line with "=" and three hexadecimal numbers: the pages written so far, the errors
// so far, and the last wrong page.
//
// Until its first request the guest works by itself, and prints "verdict: right" or "verdict: wrong".
#include <stdint.h>

#include "balloon.h"

enum {
	PAGE_WORDS = 512,
	FIRST_PAGE = 4096,
	MAX_PAGES = 2 << 20,
	SERIAL_DATA = 0x3f8,
	SERIAL_STATUS = 0x3fd,
	CAN_READ = 0x01,
	CAN_WRITE = 0x20,
	IDLE_DELAY = 100000,
	UNATTENDED_PAGES = 1024,
	UNATTENDED_TURNS = 256, // between two requests of its own
};

#define GIB (1ul << 30)
#define WRONG_CHECKSUM 0xffffffff

register uint64_t checksum asm("r15");
static uint8_t *const generations = (uint8_t *)0x400000;

// The tests also read this from the memory file.
static volatile struct {
	uint64_t writes, errors, wrong_page, done, padding[4];
} status[2];

static volatile struct {
	uint32_t verb, a, b, c, serial;
} request;

// address skips the gap that Firecracker leaves below 4 GiB.
static uint64_t *address(uint64_t page) {
	uint64_t offset = (FIRST_PAGE + page) << 12;
	return (uint64_t *)(offset < 3 * GIB ? offset : offset + GIB);
}

static uint64_t mix(uint64_t x) {
	x *= 0x9e3779b97f4a7c15;
	x ^= x >> 32;
	x *= 0xd6e8feb86659fd93;
	return x ^ x >> 29;
}

static int owner(uint64_t page) { return page >> 8 & 1; }
static uint64_t weight(uint64_t page) { return generations[page] * (mix(page) | 1); }
static uint64_t word(uint64_t generation, uint64_t page, int i) { return generation ? mix(generation << 48 | page << 9 | i) : 0; }

static void complain(int cpu, uint64_t page) {
	status[cpu].errors++;
	status[cpu].wrong_page = page;
}

static void write_page(int cpu, uint64_t page) {
	if (owner(page) != cpu) return;
	uint64_t generation = generations[page] % 255 + 1, *words = address(page);
	checksum -= weight(page);
	generations[page] = generation;
	checksum += weight(page);
	for (int i = 0; i < PAGE_WORDS; i++) words[i] = word(generation, page, i);
	status[cpu].writes++;
}

static void verify_page(int cpu, uint64_t page) {
	if (owner(page) != cpu) return;
	uint64_t generation = generations[page], *words = address(page), difference = 0;
	for (int i = 0; i < PAGE_WORDS; i++) difference |= words[i] ^ word(generation, page, i);
	if (difference) complain(cpu, page);
}

static void verify(int cpu, uint64_t count) {
	for (uint64_t page = 0; page < count; page++) verify_page(cpu, page);
	uint64_t sum = 0;
	for (uint64_t page = 0; page < MAX_PAGES; page++)
		if (owner(page) == cpu) sum += weight(page);
	if (sum != checksum) complain(cpu, WRONG_CHECKSUM);
}

static void scatter(int cpu, uint64_t span, uint64_t count, uint64_t length) {
	uint64_t seed = mix(request.serial);
	for (uint64_t i = 0; i < count; i++) {
		uint64_t place = (seed + i / length * 0x9e3779b1) % (span / length);
		write_page(cpu, place * length + i % length);
	}
}

static void give_up(int cpu, uint64_t first, uint64_t count) {
	for (uint64_t page = first; page < first + count; page++) {
		if (owner(page) != cpu) continue;
		checksum -= weight(page);
		generations[page] = 0;
	}
	if (cpu != 0) return;
	for (uint64_t page = first; page < first + count; page += PAGES_AT_ONCE) inflate((uint64_t)address(page) >> 12);
}

static uint8_t read_port(uint16_t port) {
	uint8_t value;
	asm volatile("in %1, %0" : "=a"(value) : "d"(port));
	return value;
}

static uint32_t receive(int bytes) {
	uint32_t value = 0;
	for (int i = 0; i < bytes; i++) {
		while (!(read_port(SERIAL_STATUS) & CAN_READ)) {}
		value |= (uint32_t)read_port(SERIAL_DATA) << 8 * i;
	}
	return value;
}

static void send(uint8_t byte) {
	while (!(read_port(SERIAL_STATUS) & CAN_WRITE)) {}
	asm volatile("out %0, %1" : : "a"(byte), "d"((uint16_t)SERIAL_DATA));
}

static void send_text(const char *text) {
	while (*text) send(*text++);
}

static void send_number(uint64_t number) {
	if (number > 15) send_number(number >> 4);
	send("0123456789abcdef"[number & 15]);
}

static void receive_request(void) {
	request.verb = receive(1);
	request.a = receive(4);
	request.b = receive(4);
	request.c = receive(4);
	request.serial++;
}

static void invent_request(void) {
	request.verb = request.verb == 'v' ? 's' : 'v';
	request.a = UNATTENDED_PAGES;
	request.b = 64;
	request.c = 4;
	request.serial++;
}

static void answer(int is_attended) {
	while (status[1].done != request.serial) {}
	uint64_t errors = status[0].errors + status[1].errors;
	if (!is_attended) {
		if (request.verb == 'v') send_text(errors ? "verdict: wrong\n" : "verdict: right\n");
		return;
	}
	send('=');
	send_number(status[0].writes + status[1].writes);
	send(' ');
	send_number(errors);
	send(' ');
	send_number(status[status[0].errors ? 0 : 1].wrong_page);
	send('\n');
}

// run is each processor's loop. Only the first uses the serial port.
void run(int cpu) {
	uint64_t span = 0, delay = 0;
	int is_attended = 0;
	checksum = 0;
	for (uint64_t turn = (uint64_t)cpu << 60;; turn++) {
		if (cpu == 0) {
			if (read_port(SERIAL_STATUS) & CAN_READ) {
				is_attended = 1;
				receive_request();
			}
			if (!is_attended && turn % UNATTENDED_TURNS == 0) invent_request();
		}
		if (status[cpu].done != request.serial) {
			switch (request.verb) {
			case 'w':
				for (uint64_t i = 0; i < request.b; i++) write_page(cpu, request.a + i);
				break;
			case 's':
				scatter(cpu, request.a, request.b, request.c);
				break;
			case 'c':
				span = request.a;
				delay = request.b;
				break;
			case 'b':
				give_up(cpu, request.a, request.b);
				break;
			case 'v':
				verify(cpu, request.a);
				break;
			}
			status[cpu].done = request.serial;
			if (cpu == 0) answer(is_attended);
		}
		if (span) {
			verify_page(cpu, mix(turn) % span);
			write_page(cpu, mix(turn) % span);
		}
		for (uint64_t i = span ? delay : IDLE_DELAY; i > 0; i--) asm volatile("");
	}
}
