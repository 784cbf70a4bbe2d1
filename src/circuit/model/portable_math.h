#pragma once

// Elementary functions whose bits do not depend on the C library or the processor. They are evaluated with the basic
// operations of IEEE 754 binary128 and then rounded, so nearly all results are the correctly rounded ones.
namespace paulimesh::portable_math {

// These three return NaN for a magnitude above 1e18, where the argument reduction loses its accuracy.
double compute_sin(double angle);
double compute_cos(double angle);
double compute_tan(double angle);

double compute_asin(double value);
double compute_acos(double value);
double compute_atan(double value);
double compute_atan2(double y, double x);
double compute_exp(double value);
double compute_log(double value);
double compute_pow(double base, double exponent);

}  // namespace paulimesh::portable_math
