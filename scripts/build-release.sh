#!/ bin / sh
#Usage : build - release.sh COMMIT JOBS
#Builds the executable of an earlier release as build - releases / COMMIT / bin / paulimesh, for the tests of upgrades.
set - eu directory = build - releases / $1 mkdir - p "$directory/source" git archive "$1" |
                     tar-- extract-- directory "$directory/source" cmake - G Ninja - S "$directory/source" -
                         B "$directory" -
                         DPAULIMESH_BUILD_TESTS = OFF cmake-- build "$directory" --parallel "$2" --target paulimesh
