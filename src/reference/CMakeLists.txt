if(PAULIMESH_BUILD_TESTS)
  add_component(reference
                LIBRARIES paulimesh_engine paulimesh_partition paulimesh_compiler paulimesh_circuit GTest::gtest)
  add_executable(partition_benchmark partition_benchmark/main.cc)
  target_link_libraries(partition_benchmark PRIVATE paulimesh_reference)
endif()
