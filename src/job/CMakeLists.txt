add_component(job LIBRARIES paulimesh_accuracy paulimesh_engine paulimesh_compiler paulimesh_circuit paulimesh_pauli
              nlohmann_json::nlohmann_json)
set_source_files_properties(result_writer.cc PROPERTIES COMPILE_DEFINITIONS PAULIMESH_VERSION="${PROJECT_VERSION}")
