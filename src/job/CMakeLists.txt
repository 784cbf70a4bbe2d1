add_component(job LIBRARIES paulimesh_engine paulimesh_compiler paulimesh_circuit paulimesh_pauli
              nlohmann_json::nlohmann_json)
