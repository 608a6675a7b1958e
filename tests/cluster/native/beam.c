/* A rank with particles. Its arguments are the address, its rank and the size. Each line of input is the
 * number of rows for one step. The steps take turns between an array of structs and separate arrays. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tailrace.h>

enum { MOST = 100000 };
static struct {
    double x;
    float u;
    int64_t id;
} p[MOST];
static double x[MOST];
static float u[MOST];
static int64_t id[MOST];

static void expect_error(int has_failed, const char *words) {
    if (!has_failed || !strstr(tailrace_error(), words)) exit(2);
}

static void declare_wrongly(const char *address, tailrace_block second, const char *words) {
    tailrace_block columns[] = {{.name = "e/x", .dtype = TAILRACE_FLOAT64, .is_column = 1}, second};
    columns[1].dtype = TAILRACE_FLOAT64;
    expect_error(!tailrace_open(address, 0, 1, columns, 2, NULL), words);
}

int main(int argc, char **argv) {
    if (argc != 4) return 1;
    declare_wrongly(argv[1], (tailrace_block){.name = "u", .is_column = 1}, "as in \"e/x\"");
    declare_wrongly(argv[1], (tailrace_block){.name = "e/x", .is_column = 1}, "declared twice");
    declare_wrongly(argv[1], (tailrace_block){.name = "e/u"}, "is declared as a block");
    declare_wrongly(argv[1], (tailrace_block){.name = "e/u", .every = 2, .is_column = 1}, "differ in `every`");
    declare_wrongly(argv[1], (tailrace_block){.name = "e/u", .is_static = 1, .is_column = 1}, "not static");

    int rank = atoi(argv[2]), n;
    tailrace_block columns[] = {{.name = "e/x", .dtype = TAILRACE_FLOAT64, .units = "m", .is_column = 1},
                                {.name = "e/u", .dtype = TAILRACE_FLOAT32, .is_column = 1},
                                {.name = "e/id", .dtype = TAILRACE_INT64, .is_column = 1}};
    tailrace_bridge *bridge = tailrace_open(argv[1], rank, atoi(argv[3]), columns, 3, NULL);
    for (int step = 0; scanf("%d", &n) == 1; step++) {
        if (tailrace_wait_for_analysis(bridge, 60) != 1 || tailrace_wants(bridge, "e") != 1) return 1;
        for (int i = 0; i < n; i++) {
            p[i].x = x[i] = i + step;
            p[i].u = u[i] = (float)(i % 7);
            p[i].id = id[i] = (INT64_C(1) << 60) + (int64_t)rank * MOST + i;
        }
        tailrace_layout apart = {.ndim = 1, .shape = {n}};
        tailrace_layout mixed = {.ndim = 1, .shape = {n}, .strides_bytes = {sizeof *p}};
        tailrace_array arrays[2][3] = {
            {{"e/x", &p->x, &mixed}, {"e/u", &p->u, &mixed}, {"e/id", &p->id, &mixed}},
            {{"e/id", id, &apart}, {"e/u", u, &apart}, {"e/x", n ? x : NULL, &apart}}};
        expect_error(tailrace_put(bridge, step, &(tailrace_array){"e/x", x, NULL}, 1, 0, NULL) < 0, "a layout");
        tailrace_step(bridge, step);
        expect_error(tailrace_put(bridge, step, arrays[0], 2, 0, NULL) < 0, "e['id'] was declared");
        tailrace_receipt receipt;
        tailrace_step(bridge, step);
        tailrace_put(bridge, step, arrays[step % 2], 3, TAILRACE_DEFAULT_WAIT, &receipt);
        p[0].x = x[0] = -1e9;
        printf("%d\n", tailrace_wait_for_receipt(bridge, &receipt, 60));
        fflush(stdout);
    }
    return tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
}
