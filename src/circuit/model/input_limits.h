#pragma once

#include <cstdint>

// The limits of a job; docs/job-format.md lists the main ones.
namespace paulimesh {

inline constexpr uint64_t kMaxInputBytes = uint64_t{256} << 20;
inline constexpr uint32_t kMaxJsonDepth = 32;
// Products and sums of squares of such numbers stay finite.
inline constexpr double kMaxMagnitude = 1e100;
// Of the identity's coefficient to the largest other one of an observable.
inline constexpr double kMaxIdentityRatio = 1e200;
// Rotations and noise terms in one repetition, after decomposition.
inline constexpr uint64_t kMaxOperationCount = 16'000'000;
inline constexpr uint64_t kMaxLayerCount = 16'000'000;
inline constexpr uint64_t kMaxRepeat = 1'000'000;
inline constexpr uint64_t kMaxObservableCount = 100'000;
inline constexpr uint64_t kMaxObservableTermCount = 10'000'000;
inline constexpr uint64_t kMaxObservableFactorCount = 100'000'000;
inline constexpr uint64_t kMaxInitialStateCount = 100'000;
inline constexpr uint64_t kMaxPointCount = 100'000;
inline constexpr uint64_t kMaxCutoffCount = 32;
inline constexpr uint64_t kMaxTermBudget = 1'000'000'000;
// Values and gradient components in the result.
inline constexpr uint64_t kMaxResultValueCount = 100'000'000;
// The same for the outputs of one correlator, whose runs the result writer holds together.
inline constexpr uint64_t kMaxCorrelatorValueCount = 10'000'000;
inline constexpr uint64_t kMaxCorrelatorStateCount = 256;
// The strings that are evaluated, in all states together, to find those in which a sum rule applies.
inline constexpr double kMaxChargeVarianceTermCount = 2e6;
inline constexpr uint32_t kMaxNameBytes = 256;
inline constexpr uint32_t kMaxDepolarizingQubitCount = 4;
inline constexpr uint32_t kMaxParametersPerModelCoefficient = 16;
// The strings, plus a sixteenth of their factors, of all partial products of a fermionic operator.
inline constexpr uint64_t kMaxFermionExpansionSize = 50'000'000;
inline constexpr uint64_t kMaxFermionProductSize = 1'100'000;
inline constexpr uint64_t kMaxBondCount = 100'000;
// The sum of the differences of the site indices of a Hubbard model's listed bonds.
inline constexpr uint64_t kMaxTotalBondSpan = 1'000'000;
inline constexpr double kMaxPhase = 1e6;
// The gates of steps that are stored separately, because they differ or have their own propagations.
inline constexpr uint64_t kMaxUnrolledBytes = uint64_t{256} << 20;
inline constexpr uint64_t kMaxPreparedStateBytes = uint64_t{64} << 20;
inline constexpr uint64_t kMaxPreparationQasmBytes = uint64_t{32} << 20;
inline constexpr double kMaxPreparationOperationCount = 2e9;
inline constexpr uint32_t kMaxGaussianModeCount = 1024;
inline constexpr uint32_t kMaxWorkerCount = 4096;
inline constexpr uint32_t kMaxPartitionCount = 65'536;
inline constexpr uint32_t kMaxCheckpointCopyCount = 16;
inline constexpr int32_t kMaxPriority = 1'000'000;
inline constexpr uint32_t kMaxTimeoutSeconds = 1'000'000'000;
// Depth of OpenQASM expressions, blocks and calls.
inline constexpr uint32_t kMaxQasmDepth = 100;
// Gate applications, operands and expression operations that are visited while definitions are expanded.
inline constexpr uint64_t kMaxQasmExpansionStepCount = 200'000'000;
// Elements of all OpenQASM registers and arrays that exist at one time.
inline constexpr uint64_t kMaxQasmElementCount = 1'000'000;
inline constexpr uint32_t kMaxQasmArrayDimensionCount = 7;
// Rotations of one gate with modifiers, before an integer power repeats it.
inline constexpr uint64_t kMaxQasmModifiedRotationCount = 300'000;

}  // namespace paulimesh
