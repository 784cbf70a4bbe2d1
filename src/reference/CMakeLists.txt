if(PAULIMESH_BUILD_TESTS)
  add_component(reference
                LIBRARIES paulimesh_accuracy paulimesh_partition paulimesh_compiler paulimesh_circuit GTest::gtest)
endif()
