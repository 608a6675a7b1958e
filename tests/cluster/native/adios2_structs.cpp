/* Puts an array of structs beside the field `u`. Its argument is the settings file. */
#include <adios2.h>

int main(int, char **arguments) {
    adios2::ADIOS adios(arguments[1]);
    adios2::IO io = adios.DeclareIO("output");
    auto u = io.DefineVariable<double>("u", {1}, {0}, {1});
    auto form = io.DefineStruct("probe", sizeof(double));
    form.AddField("place", 0, adios2::DataType::Double);
    auto probes = io.DefineStructVariable("probes", form, {1}, {0}, {1});
    adios2::Engine engine = io.Open("unused", adios2::Mode::Write);
    for (const double value : {0.0, 1.0}) {
        engine.BeginStep();
        engine.Put(probes, &value, value ? adios2::Mode::Sync : adios2::Mode::Deferred);
        engine.Put(u, &value);
        engine.EndStep();
    }
    engine.Close();
}
