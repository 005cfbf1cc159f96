// A module that calls back into the program from its static initializer, while dlopen holds the loader's
// lock.
extern "C" void run_static_initializer();

namespace {

[[gnu::constructor]] void initialize_module() { run_static_initializer(); }

}  // namespace
