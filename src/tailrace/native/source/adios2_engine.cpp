/* An ADIOS2 engine that puts each step into Tailrace. `tailrace config --adios2-plugin` builds it.
 *
 * It only describes the program's calls to libtailrace, in the JSON of native/engine/messages.py.
 * The values stay where they are. Names, labels and copies are decided in that package.
 */
#include <adios2/plugin/PluginEngineInterface.h>

#include <dlfcn.h>
#include <strings.h>

#include <cstdint>
#include <cstdio>
#include <cstring>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <string>
#include <vector>

#include "adios2_missing_calls.h"

extern "C" {
#include "interpreter.h"
}

#define STRING(macro) LITERAL(macro)
#define LITERAL(text) #text
#define BUILT_FOR STRING(ADIOS2_VERSION_MAJOR) "." STRING(ADIOS2_VERSION_MINOR)

namespace {

std::string hex(const void *data, size_t size_bytes) {
    std::string digits;
    for (size_t i = 0; i < size_bytes; i++) {
        const unsigned char byte = static_cast<const unsigned char *>(data)[i];
        digits += {"0123456789abcdef"[byte / 16], "0123456789abcdef"[byte % 16]};
    }
    return digits;
}

std::string json(size_t number) { return std::to_string(number); }

std::string json(const std::string &text) {
    std::string escaped;
    for (const char letter : text) {
        if (letter == '"' || letter == '\\' || static_cast<unsigned char>(letter) < ' ')
            escaped += "\\u00" + hex(&letter, 1);
        else
            escaped += letter;
    }
    return '"' + escaped + '"';
}

template <class T> std::string json(const std::vector<T> &items) {
    std::string listed;
    for (const T &item : items) listed += (listed.empty() ? "" : ",") + json(item);
    return "[" + listed + "]";
}

/* The members of a JSON object, whose values are already encoded. */
using Members = std::vector<std::pair<std::string, std::string>>;

std::string object(const Members &members) {
    std::string listed;
    for (const auto &[key, value] : members) listed += (listed.empty() ? "" : ",") + json(key) + ":" + value;
    return "{" + listed + "}";
}

/* ADIOS2's public classes each hold one pointer, to the object that does the work. */
template <class Core, class Handle> const Core &core_of(const Handle &handle) {
    static_assert(sizeof handle == sizeof(const Core *));
    const Core *core;
    std::memcpy(&core, &handle, sizeof core);
    return *core;
}

/* No public call of ADIOS2 2.12 tells Fortran's order from C's, so this reads it from the start of
 * core::IO. The name in front of it shows whether that still has the layout that we know. */
bool is_column_major(const adios2::IO &io) {
    struct StartOfIO {
        void *adios;
        std::shared_ptr<void> group;
        std::string name, host_language;
        adios2::ArrayOrdering order;
    };
    const StartOfIO &core = core_of<StartOfIO>(io);
    using Order = adios2::ArrayOrdering;
    if (core.name != io.Name() || (core.order != Order::RowMajor && core.order != Order::ColumnMajor))
        throw std::runtime_error("tailrace: the engine cannot tell the order of axes in ADIOS2 " BUILT_FOR);
    return core.order == Order::ColumnMajor;
}

std::string attribute_json(const adios2::Attribute<std::string> &attribute) {
    return object({{"type", json(attribute.Type())}, {"value", json(attribute.Data())}});
}

template <class T> std::string attribute_json(const adios2::Attribute<T> &attribute) {
    const std::vector<T> numbers = attribute.Data();
    const std::string bytes = hex(numbers.data(), numbers.size() * sizeof(T));
    return object({{"type", json(attribute.Type())}, {"value", json(bytes)}});
}

template <class T> std::string definition_json(const adios2::Variable<T> &variable) {
    return object({{"type", json(variable.Type())},
                   {"kind", json(adios2::ToString(variable.ShapeID()))},
                   {"shape", json(variable.Shape())}});
}

class Engine : public adios2::plugin::PluginEngineInterface {
  public:
    Engine(adios2::IO io, const std::string &name, adios2::Mode mode)
        : PluginEngineInterface(io, name, mode), order(is_column_major(io) ? "F" : "C") {
        if (mode != adios2::Mode::Write && mode != adios2::Mode::Append)
            throw std::invalid_argument("tailrace: the engine only writes, but " + io.Name() + " reads");
        Members parameters;
        bool raises = false;
        for (const auto &[key, value] : io.Parameters()) {
            parameters.emplace_back(key, json(value));
            raises |= strcasecmp(key.c_str(), "OnError") == 0 && value != "drop";
        }
        try {
            send("Open", {{"parameters", object(parameters)},
                          {"io", json(io.Name())},
                          {"appends", mode == adios2::Mode::Append ? "true" : "false"}});
        } catch (const std::runtime_error &error) { // Python, which drops any other error, has not started.
            if (raises) throw;
            static std::once_flag said;
            std::call_once(said, [&] { std::fprintf(stderr, "tailrace: no live output: %s\n", error.what()); });
            is_dropped = true;
        }
    }

    adios2::StepStatus BeginStep(adios2::StepMode, float) override {
        has_begun_step = true;
        return adios2::StepStatus::OK;
    }

    size_t CurrentStep() const override { return steps; }

    void EndStep() override { end_step(true); }

    void DoClose(int) override {
        // A file of one step needs neither BeginStep nor EndStep, and this rank may put nothing into it.
        if (has_begun_step || has_puts || (steps == 0 && !m_IO.AvailableVariables(true).empty()))
            end_step(false);
        send("Close", {});
    }

#define PUT(T)                                                                                               \
    void DoPutSync(adios2::Variable<T> variable, const T *data) override { put(variable, data); }            \
    void DoPutDeferred(adios2::Variable<T> variable, const T *data) override { put(variable, data); }
    ADIOS2_FOREACH_STDTYPE_1ARG(PUT)

    /* ADIOS2 gives a plugin no way to point a span at memory. */
#define REFUSE_SPAN(T)                                                                                       \
    void DoPut(adios2::Variable<T> variable, adios2::Variable<T>::Span &, bool, const T &) override {        \
        throw std::invalid_argument("tailrace: the engine has no spans, so put " + variable.Name() +         \
                                    " from the program's own memory");                                       \
    }
    ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(REFUSE_SPAN)

  private:
    const std::string order;
    size_t steps = 0;
    bool has_begun_step = false, has_puts = false, is_dropped = false;

    void end_step(bool is_ended) {
        const bool is_begun = has_begun_step;
        has_begun_step = has_puts = false;
        steps++;
        send("EndStep", {{"variables", variables()},
                         {"attributes", attributes()},
                         {"file", json(missing_calls::file_name())},
                         {"is_begun", is_begun ? "true" : "false"},
                         {"is_ended", is_ended ? "true" : "false"}});
    }

    template <class T> void put(adios2::Variable<T> variable, const T *data) {
        // A variable has no getter for the selection that leaves out its ghost cells.
        const auto selection = adios2::core::InferSelection(core_of<adios2::core::VariableBase>(variable));
        const adios2::MemorySpace space = variable.GetMemorySpace();
        const bool is_on_host = space == adios2::MemorySpace::Host || space == adios2::MemorySpace::Detect;
        has_puts = true;
        send("Put", {{"name", json(variable.Name())},
                     {"type", json(variable.Type())},
                     {"kind", json(adios2::ToString(variable.ShapeID()))},
                     {"start", json(variable.Start())},
                     {"count", json(variable.Count())},
                     {"memory_start", json(selection.GetMemoryStart())},
                     {"memory_count", json(selection.GetMemoryCount())},
                     {"order", json(order)},
                     {"address", json(reinterpret_cast<uintptr_t>(data))},
                     {"is_on_host", is_on_host ? "true" : "false"}});
    }

    /* A rank without particles defines their columns, but puts none. */
    std::string variables() {
        Members definitions;
        for (const auto &entry : m_IO.AvailableVariables(true)) {
            const std::string &name = entry.first, type = m_IO.VariableType(name);
#define ADD_VARIABLE(T)                                                                                      \
    if (type == adios2::GetType<T>())                                                                        \
        definitions.emplace_back(name, definition_json(m_IO.InquireVariable<T>(name)));
            ADIOS2_FOREACH_STDTYPE_1ARG(ADD_VARIABLE)
        }
        return object(definitions);
    }

    /* AvailableAttributes has the values too, but rounds them. */
    std::string attributes() {
        Members values;
        for (const auto &[name, description] : m_IO.AvailableAttributes()) {
            const std::string &type = description.at("Type");
#define ADD_ATTRIBUTE(T)                                                                                     \
    if (type == adios2::GetType<T>())                                                                        \
        values.emplace_back(name, attribute_json(m_IO.InquireAttribute<T>(name)));
            ADIOS2_FOREACH_ATTRIBUTE_STDTYPE_1ARG(ADD_ATTRIBUTE)
        }
        return object(values);
    }

    void send(const std::string &call, Members members) {
        if (is_dropped) return;
        members.emplace_back("call", json(call));
        members.emplace_back("engine", json(reinterpret_cast<uintptr_t>(this)));
        if (tailrace_engine(object(members).c_str()) == TAILRACE_ERROR)
            throw std::runtime_error(tailrace_error());
    }
};

} // namespace

extern "C" {

/* ADIOS2 passes no communicator, even where it was built with MPI. */
adios2::plugin::PluginEngineInterface *EngineCreate(adios2::IO io, const std::string &name,
                                                    adios2::Mode mode) {
    // Any other ADIOS2 would hand us objects that our own copy of the library misreads.
    Dl_info caller{};
    dladdr(__builtin_return_address(0), &caller);
    const std::string library = caller.dli_fname ? caller.dli_fname : "";
    if (library.find("adios2") == std::string::npos || library.find(".so." BUILT_FOR) == std::string::npos)
        throw std::runtime_error(
            "tailrace: the engine was built for the shared libraries of ADIOS2 " BUILT_FOR
            ", but this program has its ADIOS2 in " +
            library);
    static std::once_flag installed;
    std::call_once(installed, missing_calls::install, caller.dli_fname);
    return new Engine(io, name, mode);
}

void EngineDestroy(adios2::plugin::PluginEngineInterface *engine) { delete engine; }
}
