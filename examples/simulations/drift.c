/* A blob drifts across a periodic grid.
 *
 *   mpicc drift.c $(tailrace config --cflags --libs) -o drift
 *   mpiexec -n 4 ./drift ADDRESS [STEPS]
 */
#include <inttypes.h>
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include <tailrace.h>

enum { NX = 96, NY = 64 };

static void advance(double (*phi)[NY + 2], int rows, int rank, int size) {
    MPI_Sendrecv(phi[rows], NY + 2, MPI_DOUBLE, (rank + 1) % size, 0, phi[0], NY + 2, MPI_DOUBLE,
                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = rows; i >= 1; i--) {
        phi[i][0] = phi[i][NY];
        for (int j = NY; j >= 1; j--) phi[i][j] = 0.25 * phi[i][j] + 0.5 * phi[i - 1][j] + 0.25 * phi[i][j - 1];
    }
    usleep(50000); /* Stands in for a real solver's work. */
}

int main(int argc, char **argv) {
    int rank, size, thread_level;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int steps = argc > 2 ? atoi(argv[2]) : 100;
    int first = NX * rank / size, rows = NX * (rank + 1) / size - first;

    double(*phi)[NY + 2] = calloc(rows + 2, sizeof *phi); /* One ghost cell on every side. */
    for (int i = 0; i < rows; i++)
        for (int j = 0; j < NY; j++) phi[i + 1][j + 1] = exp(-pow(first + i - 20, 2) / 60 - pow(j - 12, 2) / 20);

    tailrace_block block = {.name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 2, .global_shape = {NX, NY},
                            .start = {first, 0}, .shape = {rows, NY}, .ghosts = {1, 1}};
    tailrace_bridge *bridge = tailrace_open(argv[1], rank, size, &block, 1, NULL);
    tailrace_wait_for_analysis(bridge, 60);
    for (int step = 0; step < steps; step++) {
        tailrace_array array = {.name = "phi", .data = phi};
        tailrace_put(bridge, 0.1 * step, &array, 1, TAILRACE_DEFAULT_WAIT, NULL);
        advance(phi, rows, rank, size);
    }
    tailrace_totals totals;
    tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, &totals);

    if (rank == 0) printf("%" PRId64 " steps accepted, %" PRId64 " skipped\n", totals.accepted, totals.skipped);
    free(phi);
    MPI_Finalize();
    return 0;
}
