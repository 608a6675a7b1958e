/* Repeats the ADIOS2 calls that wrote some files, with the engine that a settings file chooses.
 *
 * PyPI's openPMD has a private copy of ADIOS2, which cannot use a plugin. So it writes files, and this plays
 * them. The arguments are the settings file and those files. The ranks of mpiexec take the blocks in turn. */
#include <adios2.h>

#include <cstdlib>
#include <string>
#include <vector>

const size_t RANK = std::stoul(std::getenv("PMI_RANK")), RANKS = std::stoul(std::getenv("PMI_SIZE"));

struct Side {
    adios2::IO io;
    adios2::Engine engine;
};

template <class T> void copy_attribute(const std::string &name, Side &source, Side &target) {
    const std::vector<T> values = source.io.InquireAttribute<T>(name).Data();
    target.io.RemoveAttribute(name);
    target.io.DefineAttribute<T>(name, values.data(), values.size());
}

template <class T> void copy_variable(const std::string &name, Side &source, Side &target) {
    adios2::Variable<T> stored = source.io.InquireVariable<T>(name),
                        copy = target.io.InquireVariable<T>(name);
    if (!copy) copy = target.io.DefineVariable<T>(name, stored.Shape());
    copy.SetShape(stored.Shape());
    const auto blocks = source.engine.BlocksInfo(stored, source.engine.CurrentStep());
    for (size_t number = RANK; number < blocks.size(); number += RANKS) {
        std::vector<T> values;
        stored.SetSelection({blocks[number].Start, blocks[number].Count});
        source.engine.Get(stored, values, adios2::Mode::Sync);
        copy.SetSelection({blocks[number].Start, blocks[number].Count});
        target.engine.Put(copy, values.data());
        target.engine.PerformPuts();
    }
}

void copy_step(Side &source, Side &target) {
#define ATTRIBUTE(T)                                                                                         \
    if (description["Type"] == adios2::GetType<T>()) copy_attribute<T>(name, source, target);
#define VARIABLE(T)                                                                                          \
    if (description["Type"] == adios2::GetType<T>()) copy_variable<T>(name, source, target);
    target.engine.BeginStep();
    for (auto [name, description] : source.io.AvailableAttributes()) {
        ADIOS2_FOREACH_ATTRIBUTE_STDTYPE_1ARG(ATTRIBUTE)
    }
    for (auto [name, description] : source.io.AvailableVariables()) {
        ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(VARIABLE)
    }
    target.engine.EndStep();
}

int main(int count, char **arguments) {
    for (int file = 2; file < count; file++) {
        adios2::ADIOS adios(arguments[1]);
        Side source{adios.DeclareIO("input"), {}}, target{adios.DeclareIO("output"), {}};
        source.engine = source.io.Open(arguments[file], adios2::Mode::Read);
        target.engine = target.io.Open("unused", adios2::Mode::Write);
        while (source.engine.BeginStep() == adios2::StepStatus::OK) {
            copy_step(source, target);
            source.engine.EndStep();
        }
        source.engine.Close();
        target.engine.Close();
    }
}
