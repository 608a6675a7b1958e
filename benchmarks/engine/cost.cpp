/* One rank of cost.py. Prints the microseconds that each step took. */
#include <adios2.h>
#include <tailrace.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <functional>
#include <iostream>
#include <thread>
#include <vector>

constexpr int STEPS = 24;

/* The solver fills the field with the step's number, and then `put` is timed. */
void run(std::vector<double> &field, const std::function<void()> &put) {
    for (int step = 0; step < STEPS; step++) {
        std::this_thread::sleep_for(std::chrono::milliseconds(field.size() > 1000000 ? 200 : 40));
        std::fill(field.begin(), field.end(), step);
        const auto began = std::chrono::steady_clock::now();
        put();
        std::cout
            << std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - began).count()
            << "\n";
    }
}

void through_library(const char *address, std::vector<double> &field, size_t blocks) {
    const size_t length = field.size() / blocks;
    std::vector<tailrace_block> declared;
    std::vector<tailrace_array> arrays;
    for (size_t start = 0; start < field.size(); start += length) {
        declared.push_back(
            {"x", TAILRACE_FLOAT64, 1, {int64_t(field.size())}, {int64_t(start)}, {int64_t(length)}});
        arrays.push_back({"x", &field[start], nullptr});
    }
    tailrace_bridge *bridge = tailrace_open(address, 0, 1, declared.data(), blocks, nullptr);
    tailrace_wait_for_analysis(bridge, 60);
    run(field, [&] { tailrace_put(bridge, field[0], arrays.data(), blocks, TAILRACE_NO_WAIT, nullptr); });
    tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, nullptr);
}

void through_engine(const char *address, std::vector<double> &field, size_t blocks, const std::string &way) {
    const size_t length = field.size() / blocks;
    adios2::ADIOS adios;
    adios2::IO io = adios.DeclareIO("output");
    io.SetEngine("plugin");
    io.SetParameters(
        {{"PluginName", "tailrace"}, {"PluginLibrary", "tailrace_adios2"}, {"Address", address}});
    auto variable =
        io.DefineVariable<double>(way == "unread" ? "unread" : "x", {field.size()}, {0}, {length});
    auto small = io.DefineVariable<double>(way == "unread" ? "x" : "unused", {1}, {0}, {1});
    adios2::Engine engine = io.Open("unused", adios2::Mode::Write);
    run(field, [&] {
        engine.BeginStep();
        for (size_t start = 0; start < field.size(); start += length) {
            variable.SetSelection({{start}, {length}});
            engine.Put(variable, &field[start],
                       way == "deferred" ? adios2::Mode::Deferred : adios2::Mode::Sync);
        }
        if (way == "unread") engine.Put(small, field.data());
        engine.EndStep();
    });
    engine.Close();
}

int main(int, char **arguments) {
    const std::string way = arguments[2];
    std::vector<double> field(std::stoul(arguments[3]) / sizeof(double)), copy(field.size());
    const size_t blocks = std::stoul(arguments[4]);
    if (way == "copy")
        run(field, [&] { std::memcpy(copy.data(), field.data(), field.size() * sizeof(double)); });
    else if (way == "put")
        through_library(arguments[1], field, blocks);
    else
        through_engine(arguments[1], field, blocks, way);
}
