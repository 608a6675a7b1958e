/* What rank.py is, in C. Its particles are an array of structs. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tailrace.h>
#include <time.h>

enum { ROWS = 240, PATTERN = 61, MOST_PENDING = 1024 };
enum { DECLARE = 1, PUT, WAIT, CLOSE };

static tailrace_bridge *bridge;
static tailrace_block blocks[2 + ROWS] = {{.name = "e/id", .dtype = TAILRACE_INT64, .is_column = 1},
                                          {.name = "e/x", .dtype = TAILRACE_FLOAT64, .is_column = 1}};
static tailrace_receipt pending[MOST_PENDING];
static int block_count, pending_count, step, columns;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void read_blocks(int count) {
    for (block_count = 2; block_count < 2 + count; block_count++) {
        int first, height;
        if (scanf("%d %d", &first, &height) != 2) exit(1);
        blocks[block_count] = (tailrace_block){.name = "phi", .dtype = TAILRACE_FLOAT32, .ndim = 2,
                                               .global_shape = {ROWS, columns}, .start = {first, 0},
                                               .shape = {height, columns}};
    }
}

static void put(int salt, int is_checkpoint, int64_t first, int count) {
    struct particle { int64_t id; double x; } *particles = malloc((count + 1) * sizeof *particles);
    for (int i = 0; i < count; i++) particles[i] = (struct particle){first + i, ((first + i) * 13 + salt) % 1000};
    tailrace_layout rows = {.ndim = 1, .shape = {count}, .strides_bytes = {sizeof *particles}};
    tailrace_array arrays[2 + ROWS] = {{"e/id", &particles->id, &rows}, {"e/x", &particles->x, &rows}};

    size_t cells = 0;
    for (int b = 2; b < block_count; b++) cells += blocks[b].shape[0] * columns;
    float *phi = malloc(cells * sizeof *phi), *cell = phi;
    for (int b = 2; b < block_count; b++) {
        arrays[b] = (tailrace_array){"phi", cell, NULL};
        for (int row = blocks[b].start[0]; row < blocks[b].start[0] + blocks[b].shape[0]; row++)
            for (int column = 0; column < columns; column++)
                *cell++ = (row * 31 + column % PATTERN * 17 + salt * (row % 7 + 1)) % 1009;
    }

    int wait = TAILRACE_DEFAULT_WAIT | (is_checkpoint ? TAILRACE_CHECKPOINT : 0);
    double began = now_s();
    if (tailrace_put(bridge, step, arrays, block_count, wait, &pending[pending_count++]) < 0) exit(1);
    printf("put %d %f\n", step++, now_s() - began);
    explicit_bzero(phi, cells * sizeof *phi);
    explicit_bzero(particles, count * sizeof *particles);
    free(phi);
    free(particles);
}

static void print_verdicts(double timeout_s) {
    int left = 0;
    for (int i = 0; i < pending_count; i++) {
        int status = tailrace_wait_for_receipt(bridge, &pending[i], timeout_s);
        if (status == TAILRACE_ERROR) exit(1);
        if (status == TAILRACE_PENDING) pending[left++] = pending[i];
        else printf("verdict %d %d\n", (int)pending[i].step, status == TAILRACE_ACCEPTED);
    }
    pending_count = left;
}

int main(int argc, char **argv) {
    if (argc != 6) return 2;
    step = atoi(argv[4]);
    columns = atoi(argv[5]);
    for (int command = 0, numbers[4]; command != CLOSE;) {
        if (scanf("%d %d %d %d %d", &command, numbers, numbers + 1, numbers + 2, numbers + 3) != 5) return 1;
        if (command == DECLARE) {
            read_blocks(numbers[0]);
            if (bridge) tailrace_redistribute(bridge, blocks, block_count);
            else bridge = tailrace_open(argv[1], atoi(argv[2]), atoi(argv[3]), blocks, block_count,
                                        &(tailrace_options){.first_step = step});
        }
        if (command == PUT) put(numbers[0], numbers[1], numbers[2], numbers[3]);
        if (command == WAIT) printf("ready %d %d\n", step, tailrace_wait_for_analysis(bridge, 60));
        print_verdicts(command == CLOSE ? 60 : 0);
        if (command == CLOSE)
            printf("undelivered %d %d\n", step, tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL));
        puts("done");
        fflush(stdout);
    }
}
