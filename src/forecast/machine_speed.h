#pragma once

namespace paulimesh {

// Returns the speed of the calling thread at hashing and table updates, from 40 ms of its processor time. A core of a
// Zen 5 server has about 1.
double measure_machine_speed();

}  // namespace paulimesh
