# Runs at installation, and copies the shared libraries of ${binary} into the wheel. Sets ${bundled_files}.

file(GET_RUNTIME_DEPENDENCIES
  EXECUTABLES ${binary}
  RESOLVED_DEPENDENCIES_VAR libraries
  PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|dl|m|pthread|resolv|rt|util)\\.so"
)
foreach(library ${libraries})
  # A wheel cannot hold symbolic links, so each file is stored under the name that the loader looks up.
  file(REAL_PATH ${library} library_file)
  list(APPEND bundled_files ${library_file})
  get_filename_component(library_name ${library} NAME)
  file(INSTALL ${library_file} DESTINATION ${CMAKE_INSTALL_PREFIX}/paulimesh/lib RENAME ${library_name})
endforeach()
