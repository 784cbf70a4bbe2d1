add_component(forecast LIBRARIES paulimesh_job)
