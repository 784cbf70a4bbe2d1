find_package(Boost REQUIRED)
add_component(compiler LIBRARIES paulimesh_circuit paulimesh_pauli Boost::headers TEST_LIBRARIES paulimesh_reference)
