add_component(pauli LIBRARIES paulimesh_base)
