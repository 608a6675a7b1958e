// A blob drifts across a periodic grid. Its value is one member of a struct, so a layout says where
// the elements lie. Build with the CMakeLists.txt beside this file, then:
//
//   mpiexec -n 4 build/drift_cpp ADDRESS [STEPS]
#include <chrono>
#include <cmath>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include <mpi.h>
#include <tailrace.h>

constexpr int NX = 96, NY = 64;

struct Cell {
    double phi, next;
};

struct Row {
    Cell cells[NY + 2];  // One ghost cell at each end.
    Cell &operator[](int j) { return cells[j]; }
};

static void advance(std::vector<Row> &grid, int rows, int rank, int size) {
    MPI_Sendrecv(&grid[rows], sizeof(Row), MPI_BYTE, (rank + 1) % size, 0, &grid[0], sizeof(Row), MPI_BYTE,
                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 1; i <= rows; i++) {
        grid[i][0] = grid[i][NY];
        for (int j = 1; j <= NY; j++)
            grid[i][j].next = 0.25 * grid[i][j].phi + 0.5 * grid[i - 1][j].phi + 0.25 * grid[i][j - 1].phi;
    }
    for (Row &row : grid)
        for (Cell &cell : row.cells) cell.phi = cell.next;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));  // Stands in for a real solver's work.
}

int main(int argc, char **argv) {
    int rank, size, thread_level;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    const int steps = argc > 2 ? std::stoi(argv[2]) : 100;
    const int first = NX * rank / size, rows = NX * (rank + 1) / size - first;

    std::vector<Row> grid(rows + 2);
    for (int i = 0; i < rows; i++)
        for (int j = 0; j < NY; j++)
            grid[i + 1][j + 1].phi = std::exp(-std::pow(first + i - 20, 2) / 60 - std::pow(j - 12, 2) / 20);

    const tailrace_block block{.name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 2,
                               .global_shape = {NX, NY}, .start = {first, 0}, .shape = {rows, NY}};
    const tailrace_layout layout{TAILRACE_FLOAT64, 2, {rows, NY}, {sizeof(Row), sizeof(Cell)}};
    const tailrace_array array{"phi", &grid[1][1].phi, &layout};
    tailrace_bridge *bridge = tailrace_open(argv[1], rank, size, &block, 1, nullptr);
    tailrace_wait_for_analysis(bridge, 60);
    for (int step = 0; step < steps; step++) {
        tailrace_put(bridge, 0.1 * step, &array, 1, TAILRACE_DEFAULT_WAIT, nullptr);
        advance(grid, rows, rank, size);
    }
    tailrace_totals totals;
    tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, &totals);

    if (rank == 0) std::cout << totals.accepted << " steps accepted, " << totals.skipped << " skipped\n";
    MPI_Finalize();
}
