find_package(simdjson REQUIRED)
find_package(pegtl REQUIRED)
add_component(circuit LIBRARIES paulimesh_pauli simdjson::simdjson nlohmann_json::nlohmann_json taocpp::pegtl)

# With Clang and "fuzzer-no-link" in PAULIMESH_SANITIZERS this is a libFuzzer program. Other test builds only compile it.
if(PAULIMESH_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(job_reader_fuzz job_file/job_reader_fuzz.cc)
  target_link_options(job_reader_fuzz PRIVATE -fsanitize=fuzzer)
  target_link_libraries(job_reader_fuzz PRIVATE paulimesh_circuit)
elseif(PAULIMESH_BUILD_TESTS)
  add_library(job_reader_fuzz OBJECT job_file/job_reader_fuzz.cc)
  target_link_libraries(job_reader_fuzz PRIVATE paulimesh_circuit)
endif()
