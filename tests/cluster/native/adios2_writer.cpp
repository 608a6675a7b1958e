/* An ADIOS2 program for two ranks, which knows nothing of Tailrace. Its arguments are a settings file,
 * and C or F for the order of its memory. The value of phi is 1e7 * step + 1e4 * i + j. */
#include <adios2.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>

constexpr size_t ROWS = 600, COLUMNS = 900; // Of a block, which is large enough to be deferred.
constexpr size_t HELD_ROWS = ROWS + 3, HELD_COLUMNS = COLUMNS + 5;

int main(int, char **arguments) {
    const size_t rank = std::stoul(std::getenv("PMI_RANK"));
    const bool is_fortran = arguments[2][0] == 'F';
    adios2::ADIOS adios(arguments[1]);
    adios2::IO io = adios.DeclareIO("output", is_fortran ? adios2::ArrayOrdering::ColumnMajor
                                                         : adios2::ArrayOrdering::Auto);
    auto phi = io.DefineVariable<double>("phi", {2 * ROWS, 2 * COLUMNS}, {0, 0}, {ROWS, COLUMNS});
    auto area = io.DefineVariable<float>("mesh/area", {4}, {2 * rank}, {2});
    auto load = io.DefineVariable<int32_t>("load", {adios2::LocalValueDim});
    auto time = io.DefineVariable<double>("time");
    auto note = io.DefineVariable<std::string>("note");
    auto ids = io.DefineVariable<uint64_t>("e/id", {}, {}, {1});
    io.DefineAttribute<std::string>("units", "V", "phi");
    io.DefineAttribute<std::string>("odd \"name\"\n", "caf\xe9");
    phi.SetMemorySelection({{1, 2}, {HELD_ROWS, HELD_COLUMNS}});

    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    std::vector<double> memory[2];
    for (size_t step = 0; step < 4; step++) {
        engine.BeginStep();
        for (size_t block : {step % 2, 1 - step % 2}) {
            memory[block].assign(HELD_ROWS * HELD_COLUMNS, -1);
            for (size_t i = 0; i < ROWS; i++)
                for (size_t j = 0; j < COLUMNS; j++)
                    memory[block][is_fortran ? (j + 2) * HELD_ROWS + i + 1 : (i + 1) * HELD_COLUMNS + j + 2] =
                        1e7 * step + 1e4 * (rank * ROWS + i) + block * COLUMNS + j;
            phi.SetSelection({{rank * ROWS, block * COLUMNS}, {ROWS, COLUMNS}});
            engine.Put(phi, memory[block].data(), step == 1 ? adios2::Mode::Sync : adios2::Mode::Deferred);
            if (step == 2) engine.PerformPuts();
            if (step == 1 || step == 2) std::fill(memory[block].begin(), memory[block].end(), -2);
        }
        const float areas[] = {2.f * rank, 2.f * rank + 1};
        if (step == 0) engine.Put(area, areas);
        for (size_t chunk = 0; chunk < step * rank; chunk++) {
            const std::vector<uint64_t> numbers(3, (1ul << 60) + chunk);
            ids.SetSelection({{}, {3}});
            engine.Put(ids, numbers.data()); // They are freed too early, which BP5 forgives.
        }
        engine.Put(load, static_cast<int32_t>(10 * step + rank));
        engine.Put(time, 0.5 * step + rank);
        engine.Put(note, std::string("text"));
        engine.EndStep();
    }
    engine.Close();
}
