# Runs at installation, and copies to ${license_directory} the licence texts of the libraries whose headers are compiled
# into the binary, and of the shared libraries in ${bundled_files}.

find_program(dpkg_query dpkg-query)
if(NOT dpkg_query)
  message(WARNING "dpkg-query is missing, so the package holds no licence texts of its libraries: do not distribute it")
  return()
endif()

file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/../scripts/debian-packages.txt packages REGEX "-dev$")
list(FILTER packages EXCLUDE REGEX "gmock|gtest")
foreach(bundled_file ${bundled_files})
  # dpkg lists some files of /usr/lib under /lib.
  string(REGEX REPLACE "^/usr" "" path_suffix ${bundled_file})
  execute_process(COMMAND ${dpkg_query} --search *${path_suffix} OUTPUT_VARIABLE owner)
  string(REGEX MATCH "^[^:]+" package "${owner}")
  list(APPEND packages ${package})
endforeach()

set(destination ${CMAKE_INSTALL_PREFIX}/${license_directory})
foreach(package ${packages})
  set(copyright_file /usr/share/doc/${package}/copyright)
  if(NOT EXISTS ${copyright_file})
    message(WARNING "${copyright_file} is missing: add the licence of ${package} before you distribute the package")
    continue()
  endif()
  file(INSTALL ${copyright_file} DESTINATION ${destination} RENAME ${package}.txt)
  # A copyright file refers to the common licences instead of quoting them.
  file(READ ${copyright_file} text)
  string(REGEX MATCHALL "/usr/share/common-licenses/[A-Za-z0-9.-]*[A-Za-z0-9]" references "${text}")
  foreach(reference ${references})
    if(EXISTS ${reference})
      file(REAL_PATH ${reference} license_file)
      get_filename_component(license_name ${reference} NAME)
      file(INSTALL ${license_file} DESTINATION ${destination}/common-licenses RENAME ${license_name})
    endif()
  endforeach()
endforeach()
