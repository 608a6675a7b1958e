/* A wave that goes on from its last checkpoint, and tells the analyses which run wrote that.
 *
 *   mpicc restart.c $(tailrace config --cflags --libs) -o restart
 *   mpiexec -n 4 ./restart ADDRESS [STEPS]
 */
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include <tailrace.h>

enum { CELLS = 32, CHECKPOINT_EVERY = 10 };

int main(int argc, char **argv) {
    int rank, size, thread_level, first_step = 0, steps = argc > 2 ? atoi(argv[2]) : 100;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);

    /* The field is a function of the step, so this checkpoint has only a step and a run's id. */
    char id[TAILRACE_ID_SIZE] = "";
    FILE *file = rank == 0 ? fopen("checkpoint.txt", "r") : NULL;
    if (file && (fscanf(file, "%d %16s", &first_step, id) != 2 || fclose(file))) MPI_Abort(MPI_COMM_WORLD, 1);
    MPI_Bcast(&first_step, 1, MPI_INT, 0, MPI_COMM_WORLD);

    tailrace_block block = {.name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 1,
                            .global_shape = {CELLS * size}, .start = {CELLS * rank}, .shape = {CELLS}};
    tailrace_bridge *bridge = tailrace_open_named(argv[1], rank, size, &block, 1,
                                                  &(tailrace_options){.first_step = first_step},
                                                  &(tailrace_names){.follows = id}); /* Rank 0's counts. */
    tailrace_id(bridge, id);
    tailrace_wait_for_analysis(bridge, 60);
    for (int step = first_step; step < steps; step++) {
        double phi[CELLS];
        for (int i = 0; i < CELLS; i++) phi[i] = sin((CELLS * rank + i) / 8.0 - step / 10.0);
        usleep(50000); /* Stands in for a real solver's work. */
        int is_checkpoint = (step + 1) % CHECKPOINT_EVERY == 0;
        tailrace_put(bridge, 0.1 * step, &(tailrace_array){.name = "phi", .data = phi}, 1,
                     TAILRACE_DEFAULT_WAIT | (is_checkpoint ? TAILRACE_CHECKPOINT : 0), NULL);
        if (is_checkpoint && rank == 0 && (file = fopen("checkpoint.partial", "w"))) {
            fprintf(file, "%d %s\n", step + 1, id);
            if (fclose(file) == 0) rename("checkpoint.partial", "checkpoint.txt");
        }
    }
    tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
    MPI_Finalize();
    return 0;
}
