/* A rank with several blocks. Its arguments are the address, its rank, the size, its first step, and its
 * blocks' rows, after which come their numbers along the first axis. It puts a step for each line of input. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>

enum { ROWS = 12, COLUMNS = 5, MOST = 12 };
static double padded[MOST][ROWS + 2][COLUMNS + 2];

int main(int argc, char **argv) {
    int step = atoi(argv[4]), rows = atoi(argv[5]), count = argc - 6;
    tailrace_block blocks[MOST];
    for (int b = 0; b < count; b++)
        blocks[b] = (tailrace_block){.name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 2,
                                     .global_shape = {ROWS, COLUMNS}, .start = {rows * atoi(argv[6 + b]), 0},
                                     .shape = {rows, COLUMNS}, .ghosts = {1, 1}};
    tailrace_bridge *bridge = tailrace_open(argv[1], atoi(argv[2]), atoi(argv[3]), blocks, count,
                                            &(tailrace_options){.first_step = step});

    /* The steps take turns: plain arrays, staged ones, the bridge's buffers, and one stack. */
    for (; getchar() == '\n'; step++) {
        if (tailrace_wait_for_analysis(bridge, 60) != 1) return 1;
        tailrace_array arrays[MOST];
        int given = 0, way = step % 4;
        for (int b = 0; b < count; b++) {
            double(*lent)[COLUMNS] = way == 2 ? tailrace_block_buffer(bridge, "phi", b) : NULL;
            for (int i = 0; i < rows; i++)
                for (int j = 0; j < COLUMNS; j++)
                    *(lent ? &lent[i][j] : &padded[b][i + 1][j + 1]) =
                        step * step * 1000 + (blocks[b].start[0] + i) * 10 + j;
            tailrace_array array = {.name = "phi", .data = lent ? (void *)lent : padded[b]};
            if (way == 1 && b < count - 1) {
                tailrace_stage(bridge, &array);
                padded[b][1][1] = -1;
            } else {
                arrays[given++] = array;
            }
        }
        tailrace_layout stack = {TAILRACE_FLOAT64, 3, {rows, COLUMNS, count},
                                 {sizeof **padded, sizeof ***padded, sizeof *padded}};
        if (way == 3) arrays[0] = (tailrace_array){"phi", &padded[0][1][1], &stack}, given = 1;
        tailrace_receipt receipt;
        tailrace_put(bridge, step, arrays, given, TAILRACE_NO_WAIT | TAILRACE_CHECKPOINT, &receipt);
        printf("%d\n", tailrace_wait_for_receipt(bridge, &receipt, 60));
        fflush(stdout);
    }
    return tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
}
