add_component(pauli)
