#pragma once

namespace paulimesh {

// Returns the speed of the calling thread at hashing and table updates, measured for about 40 ms. A core of a
// Zen 5 server has about 1.
double measure_machine_speed();

}  // namespace paulimesh
