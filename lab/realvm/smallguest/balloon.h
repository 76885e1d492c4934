// The least driver that inflates Firecracker's balloon, which must be the VM's only virtio device.
#include <stdint.h>

// These are the registers of virtio over MMIO, in words.
enum {
	DRIVER_FEATURES = 0x20 / 4,
	DRIVER_FEATURES_WORD = 0x24 / 4,
	QUEUE_CHOSEN = 0x30 / 4,
	QUEUE_LENGTH = 0x38 / 4,
	QUEUE_READY = 0x44 / 4,
	QUEUE_NOTIFY = 0x50 / 4,
	DEVICE_STATUS = 0x70 / 4,
	QUEUE_DESCRIPTORS = 0x80 / 4,
	QUEUE_AVAILABLE = 0x90 / 4,
	QUEUE_USED = 0xa0 / 4,
};

enum { NOTICED = 1, HAS_DRIVER = 3, HAS_FEATURES = 11, RUNNING = 15 };
enum { PAGES_AT_ONCE = 256 };

static volatile uint32_t *const balloon = (uint32_t *)0xc0001000;

// A queue takes one request at a time. The second is for deflating, which Firecracker does not insist on.
static volatile struct {
	_Alignas(16) struct {
		uint64_t address;
		uint32_t length, flags;
	} descriptor;
	struct {
		uint16_t flags, count, rest[6];
	} available, used;
} queues[2];

static void start_balloon(void) {
	balloon[DEVICE_STATUS] = NOTICED;
	balloon[DEVICE_STATUS] = HAS_DRIVER;
	balloon[DRIVER_FEATURES_WORD] = 1;
	balloon[DRIVER_FEATURES] = 1; // version 1 of virtio
	balloon[DEVICE_STATUS] = HAS_FEATURES;
	for (int i = 0; i < 2; i++) {
		balloon[QUEUE_CHOSEN] = i;
		balloon[QUEUE_LENGTH] = 1;
		balloon[QUEUE_DESCRIPTORS] = (uint64_t)&queues[i].descriptor;
		balloon[QUEUE_AVAILABLE] = (uint64_t)&queues[i].available;
		balloon[QUEUE_USED] = (uint64_t)&queues[i].used;
		balloon[QUEUE_READY] = 1;
	}
	balloon[DEVICE_STATUS] = RUNNING;
}

// inflate returns once the host has taken PAGES_AT_ONCE pages, from some physical page on.
static void inflate(uint32_t first) {
	static volatile uint32_t pages[PAGES_AT_ONCE];
	if (balloon[DEVICE_STATUS] != RUNNING) start_balloon();
	for (int i = 0; i < PAGES_AT_ONCE; i++) pages[i] = first + i;
	queues[0].descriptor.address = (uint64_t)pages;
	queues[0].descriptor.length = sizeof pages;
	queues[0].available.count++;
	balloon[QUEUE_NOTIFY] = 0;
	while (queues[0].used.count != queues[0].available.count) {}
}
