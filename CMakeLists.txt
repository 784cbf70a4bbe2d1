cmake_minimum_required(VERSION 3.25)
project(paulimesh VERSION 0.9.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(PAULIMESH_BUILD_TESTS "Build the unit tests" ON)
set(PAULIMESH_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")
set(PAULIMESH_SANITIZER_RUNTIME "" CACHE FILEPATH "Shared library that replaces the compiler's sanitizer runtime")

# Contraction into fused multiply-adds would make results depend on the instruction set.
add_compile_options(-Wall -Wextra -ffp-contract=off -fno-math-errno -fno-trapping-math)
# GCC 12 gives false warnings of this kind for std::string assignments.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(PAULIMESH_SANITIZERS)
  add_compile_options(-fsanitize=${PAULIMESH_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  if(PAULIMESH_SANITIZERS MATCHES address)
    # Less inlining, also by the attribute `flatten`, saves minutes in the compilation of each instrumented kernel.
    add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-inline-functions-called-once>)
    add_compile_definitions("$<$<IN_LIST:$<TARGET_PROPERTY:NAME>,paulimesh_engine$<SEMICOLON>paulimesh_accuracy>:flatten=hot>")
    # UBSan's descriptors would need 4.5 million relocations, which are half the cost of starting a process.
    add_link_options(-no-pie)
  endif()
  if(PAULIMESH_SANITIZER_RUNTIME)
    # As an option, it precedes the libraries whose functions it intercepts.
    cmake_path(GET PAULIMESH_SANITIZER_RUNTIME PARENT_PATH runtime_directory)
    add_link_options(LINKER:--no-as-needed,${PAULIMESH_SANITIZER_RUNTIME} LINKER:-rpath,${runtime_directory})
  else()
    add_link_options(-fsanitize=${PAULIMESH_SANITIZERS})
  endif()
endif()

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
if(fmt_VERSION VERSION_GREATER_EQUAL 11)
  # Version 11 moved fmt::join out of <fmt/format.h>.
  add_compile_options("SHELL:-include fmt/ranges.h")
endif()
find_package(nlohmann_json REQUIRED)
if(PAULIMESH_BUILD_TESTS)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  enable_testing()
endif()

include(scripts/unity_build.cmake)

# Registers each case of `target` as a test with the label "compute": it takes long and has no real-time limit.
function(add_compute_tests target)
  # These suites have the cases that take minutes under ThreadSanitizer, so they start first.
  set(long_filter "*OrbitCache*:*OrbitExchange*:*PlannedMaps*:*StreamedRound*:*KeyForm*:*OrbitRound*:*NightTest*:*OrbitWidth*")
  set(options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300 NO_PRETTY_VALUES PROPERTIES LABELS compute)
  gtest_discover_tests(${target} TEST_FILTER ${long_filter} ${options} COST 100)
  gtest_discover_tests(${target} TEST_FILTER -${long_filter} ${options})
endfunction()

# Defines the library paulimesh_NAME from the sources in the current directory, and NAME_test from its *_test.cc files.
function(add_component name)
  cmake_parse_arguments(ARG "" "" "LIBRARIES;TEST_LIBRARIES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  if(PAULIMESH_SANITIZERS STREQUAL thread)
    # These simulations have one thread, which tests/repository checks.
    list(FILTER tests EXCLUDE REGEX "/src/coordinator/(scheduler|state)/")
  endif()
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzz|/main)\\.cc$")
  add_library(paulimesh_${name} STATIC ${sources})
  assign_unity_groups(paulimesh_${name})
  target_include_directories(paulimesh_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(paulimesh_${name} PUBLIC fmt::fmt Threads::Threads ${ARG_LIBRARIES})
  # Sanitized tests spend their time in these components. The others may use -Og, which halves their compile time.
  if(PAULIMESH_SANITIZERS AND CMAKE_CXX_FLAGS MATCHES -Og AND name MATCHES "^(accuracy|base|compiler|engine|partition|pauli|reference)$")
    target_compile_options(paulimesh_${name} PRIVATE -O1)
  endif()
  if(PAULIMESH_BUILD_TESTS AND tests)
    add_executable(${name}_test ${tests})
    assign_unity_groups(${name}_test)
    target_link_libraries(${name}_test PRIVATE paulimesh_${name} GTest::gmock GTest::gtest_main ${ARG_TEST_LIBRARIES})
    if(name MATCHES "^(compiler|coordinator|forecast|partition)$")
      add_compute_tests(${name}_test)
    else()
      # These have timeouts, so each gets a scheduler autogroup of its own, as in conftest.py.
      add_test(NAME ${name} COMMAND setsid --wait $<TARGET_FILE:${name}_test>)
    endif()
  endif()
endfunction()

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
# The engine has the longest compilations, and Ninja starts them in this order.
list(PREPEND component_files ${PROJECT_SOURCE_DIR}/src/engine/CMakeLists.txt)
list(REMOVE_DUPLICATES component_files)
foreach(component_file ${component_files})
  get_filename_component(component_directory ${component_file} DIRECTORY)
  add_subdirectory(${component_directory})
endforeach()
if(PAULIMESH_BUILD_TESTS)
  add_subdirectory(tests/engine)
  add_subdirectory(tests/faults)
  if(NOT PAULIMESH_SANITIZERS)
    add_subdirectory(benchmarks/engine)
  endif()
endif()

include(packaging/install.cmake)
