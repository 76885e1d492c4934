// The guest's init. It rewrites and verifies memory and files without pause, and takes commands
// on the serial console. Each page's content follows from a value in a table, which is in memory.
// So a wrong page, a wrong block, and a disk of another moment than the memory are all seen.
// Until its first command it also checks everything by itself, and prints each verdict.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <termios.h>
#include <unistd.h>
#include <linux/vm_sockets.h>

enum { PAGE = 4096, WORDS = PAGE / 8, MAX_AREAS = 32 };

// An area is a piece of memory, or a file if memory is null.
struct area {
	char name[64];
	uint64_t *memory, *values, *buffer, sum, state;
	long pages;
	int fd, buffered;
	_Atomic int wanted;
	pthread_mutex_t lock;
};

static struct area areas[MAX_AREAS];
static int count;
static _Atomic long wrong;
static _Atomic int is_attended;

static uint64_t next(uint64_t *state) {
	uint64_t z = *state += 0x9e3779b97f4a7c15;
	z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
	z = (z ^ z >> 27) * 0x94d049bb133111eb;
	return z ^ z >> 31;
}

// A page repeats eight multiples of its stride, so that it compresses well. The value 0 gives zeros.
static uint64_t stride(struct area *a, long page) {
	uint64_t state = a->values[page] + (page << 20) + ((a - areas) << 50);
	return a->values[page] ? next(&state) | 1 : 0;
}

static void complain(struct area *a, long page, const char *what) {
	if (wrong++ < 5) printf("WRONG %s page %ld: %s\n", a->name, page, what);
}

static void put(struct area *a, long first, long pages) {
	uint64_t *p = a->memory ? a->memory + first * WORDS : a->buffer;
	for (long page = first; page < first + pages; page++)
		for (uint64_t i = 1, s = stride(a, page); i <= WORDS; i++) *p++ = s * (i % 8 + 1);
	if (!a->memory && pwrite(a->fd, a->buffer, pages * PAGE, first * PAGE) != pages * PAGE) complain(a, first, "write failed");
}

static void verify(struct area *a, long first, long pages) {
	uint64_t *p = a->memory ? a->memory + first * WORDS : a->buffer;
	if (!a->memory && pread(a->fd, p, pages * PAGE, first * PAGE) != pages * PAGE) return complain(a, first, "read failed");
	for (long page = first; page < first + pages; page++) {
		uint64_t difference = 0;
		for (uint64_t i = 1, s = stride(a, page); i <= WORDS; i++) difference |= *p++ ^ s * (i % 8 + 1);
		if (difference) complain(a, page, "content differs");
	}
}

static void *churn(void *argument) {
	struct area *a = argument;
	for (long turn = 1;; turn++) {
		pthread_mutex_lock(&a->lock);
		if (!a->pages) {
			pthread_mutex_unlock(&a->lock);
			return NULL;
		}
		for (int i = 0; i < (a->memory ? 4 : 8); i++) {
			long page = next(&a->state) % a->pages;
			verify(a, page, 1);
			uint64_t value = next(&a->state);
			if (value & 64) value %= 3; // Some pages return to zeros, or to an earlier content.
			a->sum += value - a->values[page];
			a->values[page] = value;
			put(a, page, 1);
		}
		if (a->buffered && turn % 8 == 0) fdatasync(a->fd);
		pthread_mutex_unlock(&a->lock);
		if (a->memory || a->buffered || a->wanted) usleep(a->buffered ? 100000 : 20000);
	}
}

// add starts an area. Its kind is memory, direct, buffered or mapped.
static void add(const char *kind, long mib, const char *path) {
	struct area *a = &areas[count++];
	snprintf(a->name, sizeof a->name, "%s%s", kind, path);
	a->pages = mib * 256;
	a->state = count;
	a->values = calloc(a->pages, 8);
	a->buffer = aligned_alloc(PAGE, 256 * PAGE);
	a->buffered = !strcmp(kind, "buffered");
	a->fd = *path ? open(path, O_RDWR | O_CREAT | (strcmp(kind, "direct") ? 0 : O_DIRECT), 0600) : -1;
	if (!strcmp(kind, "memory")) a->memory = mmap(0, mib << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (!strcmp(kind, "mapped") && !ftruncate(a->fd, mib << 20)) a->memory = mmap(0, mib << 20, PROT_READ | PROT_WRITE, MAP_SHARED, a->fd, 0);
	for (long page = 0; page < a->pages; page++) a->sum += a->values[page] = next(&a->state);
	for (long page = 0; page < a->pages; page += 256) put(a, page, 256);
	pthread_t thread;
	pthread_create(&thread, 0, churn, a);
}

static void lock(struct area *a) {
	a->wanted = 1;
	pthread_mutex_lock(&a->lock);
	a->wanted = 0;
}

static const char *check(void) {
	for (struct area *a = areas; a < areas + count; a++) {
		lock(a);
		uint64_t sum = 0;
		for (long page = 0; page < a->pages; page++) sum += a->values[page];
		if (a->pages && sum != a->sum) complain(a, 0, "the table's sum differs");
		for (long page = 0; page < a->pages; page += 256) verify(a, page, 256);
		if (a->buffered) { // That was the page cache, and this is the disk.
			fdatasync(a->fd);
			posix_fadvise(a->fd, 0, 0, POSIX_FADV_DONTNEED);
			for (long page = 0; page < a->pages; page += 256) verify(a, page, 256);
		}
		pthread_mutex_unlock(&a->lock);
	}
	return wrong ? "wrong" : "right";
}

static void *echo(void *argument) {
	int fd = (long)argument;
	char buffer[16384];
	for (ssize_t n; (n = read(fd, buffer, sizeof buffer)) > 0 && send(fd, buffer, n, 0) == n;) {}
	close(fd);
	return NULL;
}

static void *serve(void *listener) {
	for (pthread_t thread;;) {
		long fd = accept((long)listener, 0, 0);
		if (fd < 0) usleep(100000);
		else if (!pthread_create(&thread, 0, echo, (void *)fd)) pthread_detach(thread);
	}
	return NULL;
}

static void listen_on(void *address, socklen_t size) {
	long fd = socket(((struct sockaddr *)address)->sa_family, SOCK_STREAM, 0);
	pthread_t thread;
	if (!bind(fd, address, size) && !listen(fd, 8)) pthread_create(&thread, 0, serve, (void *)fd);
}

// physical returns where an address lies in the VM's memory file.
static uint64_t physical(void *address) {
	uint64_t entry = 0;
	int fd = open("/proc/self/pagemap", O_RDONLY);
	if (pread(fd, &entry, 8, (uint64_t)address / PAGE * 8) != 8) entry = 0;
	close(fd);
	return (entry & ((1ul << 55) - 1)) * PAGE + (uint64_t)address % PAGE;
}

static void *check_unattended(void *unused) {
	while (!is_attended) {
		printf("verdict: %s\n", check());
		sleep(1);
	}
	return NULL;
}

// salt makes a fork write other things than its siblings do.
static void salt(long number) {
	for (struct area *a = areas; a < areas + count; a++) {
		lock(a);
		a->state ^= number;
		pthread_mutex_unlock(&a->lock);
	}
}

// free_newest frees the newest area, which must be memory.
static void free_newest(void) {
	struct area *a = &areas[count - 1];
	lock(a);
	munmap(a->memory, a->pages * PAGE);
	a->pages = 0;
	pthread_mutex_unlock(&a->lock);
}

static const char *obey(const char *verb, const char *arguments) {
	static char reply[400];
	char path[40] = "";
	long number = 0;
	sscanf(arguments, "%ld %39s", &number, path);
	strcpy(reply, "done");
	if (!strcmp(verb, "check")) return check();
	else if (!strcmp(verb, "salt")) salt(number);
	else if (!strcmp(verb, "memory") || !strcmp(verb, "mapped")) add(verb, number, path);
	else if (!strcmp(verb, "free")) free_newest();
	else if (!strcmp(verb, "where")) sprintf(reply, "%lu", physical(areas[0].memory + number * WORDS));
	else if (!strcmp(verb, "sh")) {
		FILE *output = popen(arguments, "r");
		reply[fread(reply, 1, sizeof reply - 1, output)] = 0;
		pclose(output);
		for (char *p = reply; (p = strpbrk(p, "\n;"));) *p = ' ';
	} else return "no such command";
	return reply;
}

int main(void) {
	struct termios terminal;
	tcgetattr(0, &terminal);
	terminal.c_lflag &= ~ECHO;
	terminal.c_oflag &= ~OPOST;
	tcsetattr(0, TCSANOW, &terminal);
	setlinebuf(stdout);
	signal(SIGPIPE, SIG_IGN);
	add("memory", 16, "");
	add("memory", 16, "");
	add("direct", 8, "/direct");
	add("buffered", 2, "/buffered");
	listen_on(&(struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(7)}, sizeof(struct sockaddr_in));
	listen_on(&(struct sockaddr_vm){.svm_family = AF_VSOCK, .svm_cid = VMADDR_CID_ANY, .svm_port = 7}, sizeof(struct sockaddr_vm));
	pthread_t thread;
	pthread_create(&thread, 0, check_unattended, NULL);
	puts("@boot ready;");
	// A command is "TAG VERB ARGUMENTS", and its answer is "@TAG TEXT;".
	for (char line[512]; fgets(line, sizeof line, stdin);) {
		char tag[32], verb[16], arguments[400] = "";
		if (sscanf(line, "%31s %15s %399[^\n]", tag, verb, arguments) < 2) continue;
		if (!is_attended) {
			is_attended = 1;
			pthread_join(thread, NULL);
		}
		printf("@%s %s;\n", tag, obey(verb, arguments));
	}
}
