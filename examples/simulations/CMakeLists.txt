# cmake -S . -B build -DTailrace_DIR="$(tailrace config --cmake-dir)" && cmake --build build
cmake_minimum_required(VERSION 3.18)
project(drift C CXX Fortran)

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED)
find_package(Tailrace 0.1 REQUIRED)

add_executable(drift_c drift.c)
target_link_libraries(drift_c PRIVATE MPI::MPI_C Tailrace::tailrace m)

add_executable(drift_cpp drift.cpp)
target_compile_features(drift_cpp PRIVATE cxx_std_20)
target_link_libraries(drift_cpp PRIVATE MPI::MPI_CXX Tailrace::tailrace)

add_executable(drift_fortran drift.f90)
target_link_libraries(drift_fortran PRIVATE MPI::MPI_Fortran Tailrace::fortran)

add_executable(restart_c restart.c)
target_link_libraries(restart_c PRIVATE MPI::MPI_C Tailrace::tailrace m)

add_executable(restart_fortran restart.f90)
target_link_libraries(restart_fortran PRIVATE MPI::MPI_Fortran Tailrace::fortran)
