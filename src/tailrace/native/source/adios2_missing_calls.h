/* Gives the engine what ADIOS2 does not pass to a plugin: `Flush`, `BetweenStepPairs`, the `Put` of a struct,
 * and the name of the file.
 *
 * The program talks to ADIOS2's class PluginEngine, whose table of virtual functions is an exported symbol.
 * Some of its entries are replaced. Each is found by the address that it holds, so no layout is assumed.
 * If anything is not found, or the table cannot be written, ADIOS2 stays as it is.
 */
#include <adios2/cxx/Engine.h>
#include <adios2/plugin/PluginEngineInterface.h>

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>
#include <vector>

namespace missing_calls {

using BeginStep = adios2::StepStatus (*)(void *, adios2::StepMode, float);
using EndStep = void (*)(void *);
using Close = void (*)(void *, int);
using Put = void (*)(void *, void *, const void *);
using BetweenStepPairs = bool (*)(const void *);

static BeginStep original_begin_step;
static EndStep original_end_step;
static Close original_close;
/* The object of ADIOS2 whose `EndStep` or `Close` this thread has called last. */
static thread_local void *ending_engine;
/* Where an engine keeps the flag that `BetweenStepPairs` returns. */
static size_t flag_offset;

static adios2::StepStatus begin_step(void *engine, adios2::StepMode mode, float timeout_s) {
    const adios2::StepStatus status = original_begin_step(engine, mode, timeout_s);
    static_cast<bool *>(engine)[flag_offset] = status == adios2::StepStatus::OK;
    return status;
}

static void end_step(void *engine) {
    static_cast<bool *>(engine)[flag_offset] = false;
    original_end_step(ending_engine = engine);
}

static void close(void *engine, int transport) { original_close(ending_engine = engine, transport); }

/* Within `EndStep` or `Close`: the name that the program has opened. It is empty if ADIOS2 is unchanged. */
static std::string file_name() {
    adios2::Engine handle; // It holds only a pointer to that object.
    static_assert(sizeof handle == sizeof ending_engine);
    std::memcpy(static_cast<void *>(&handle), &ending_engine, sizeof handle);
    return ending_engine ? handle.Name() : "";
}

/* No analysis can read a struct, so its `Put` only opens a step. */
static void put_struct(void *engine, void *, const void *) { static_cast<bool *>(engine)[flag_offset] = true; }

/* As in BP5, a `Put` opens a step. The table has two for each type, and each needs its own replacement. */
template <int number> struct OpeningPut {
    static Put &original() {
        static Put function;
        return function;
    }

    static void put(void *engine, void *variable, const void *values) {
        original()(engine, variable, values);
        static_cast<bool *>(engine)[flag_offset] = true;
    }
};

static bool is_put(void *function) {
    Dl_info place;
    if (!dladdr(function, &place) || !place.dli_sname || place.dli_saddr != function) return false;
    return std::strstr(place.dli_sname, "12PluginEngine9DoPutSyncE") ||
           std::strstr(place.dli_sname, "12PluginEngine13DoPutDeferredE");
}

template <int most> void replace_puts(void **entry, void **end) {
    if ((entry = std::find_if(entry, end, is_put)) == end) return;
    OpeningPut<most>::original() = reinterpret_cast<Put>(*entry);
    *entry = reinterpret_cast<void *>(OpeningPut<most>::put);
    replace_puts<most - 1>(entry + 1, end);
}

template <> inline void replace_puts<0>(void **, void **) {}

/* Each `Put` has copied its values, and each step that has ended is on its way. */
static void flush(void *, int) {}

/* The function only reads one member, so a blank object with one byte set shows which. Zero is for none. */
static size_t find_flag(BetweenStepPairs is_between) {
    std::vector<unsigned char> blank(1 << 16);
    for (size_t offset = 0; offset < blank.size(); blank[offset++] = 0) {
        blank[offset] = 1;
        if (is_between(blank.data())) return offset;
    }
    return 0;
}

/* `library` is the file of ADIOS2's core. Only the versions whose code has been read are changed. */
static void install(const char *library) {
#if defined __GLIBC__ && ADIOS2_VERSION_MAJOR == 2 && ADIOS2_VERSION_MINOR <= 13
    void *core = dlopen(library, RTLD_LAZY | RTLD_NOLOAD), *symbol = nullptr;
    void **table = core ? static_cast<void **>(dlsym(core, "_ZTVN6adios26plugin12PluginEngineE")) : nullptr;
    Dl_info place;
    if (!table || !dladdr1(table, &place, &symbol, RTLD_DL_SYMENT) || !symbol) return;
    void **end = table + static_cast<ElfW(Sym) *>(symbol)->st_size / sizeof *table;

    // The table will point into this plugin, which must therefore stay loaded.
    if (!dladdr(&flag_offset, &place) || !dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE))
        return;
    // The pages stay writable, since in some builds they hold variables too.
    const uintptr_t start = reinterpret_cast<uintptr_t>(table) / getpagesize() * getpagesize();
    const size_t size_bytes = reinterpret_cast<uintptr_t>(end) - start;
    if (mprotect(reinterpret_cast<void *>(start), size_bytes, PROT_READ | PROT_WRITE)) return;

    const auto entry_of = [&](const char *name) {
        void *function = dlsym(core, name);
        return function ? std::find(table, end, function) : end;
    };
    if (void **entry = entry_of("_ZN6adios24core6Engine5FlushEi"); entry != end)
        *entry = reinterpret_cast<void *>(flush);

    void **begins = entry_of("_ZN6adios26plugin12PluginEngine9BeginStepENS_8StepModeEf");
    void **ends = entry_of("_ZN6adios26plugin12PluginEngine7EndStepEv");
    void **closes = entry_of("_ZN6adios26plugin12PluginEngine7DoCloseEi");
    void *is_between = dlsym(core, "_ZNK6adios24core6Engine16BetweenStepPairsEv");
    if (begins == end || ends == end || closes == end || !is_between) return;
    if (!(flag_offset = find_flag(reinterpret_cast<BetweenStepPairs>(is_between)))) return;
    original_begin_step = reinterpret_cast<BeginStep>(*begins);
    original_end_step = reinterpret_cast<EndStep>(*ends);
    original_close = reinterpret_cast<Close>(*closes);
    *closes = reinterpret_cast<void *>(close);
    *begins = reinterpret_cast<void *>(begin_step);
    *ends = reinterpret_cast<void *>(end_step);
    replace_puts<48>(table, end); // ADIOS2 2.13 has 30.
    for (const char *name : {"_ZN6adios24core6Engine15DoPutStructSyncERNS0_14VariableStructEPKv",
                             "_ZN6adios24core6Engine19DoPutStructDeferredERNS0_14VariableStructEPKv"})
        if (void **entry = entry_of(name); entry != end) *entry = reinterpret_cast<void *>(put_struct);
#endif
}

} // namespace missing_calls
