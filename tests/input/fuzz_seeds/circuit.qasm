OPENQASM 2.0;
include "qelib1.inc";
// Every kind of statement.
opaque delay(t) a;
gate inner(s, t) a, b { U(s, -t/2, pi^2) a; CX a, b; barrier a; rzz(sqrt(2)*(s+1.e-1)) b, a; }
gate outer a, b, c { inner(1, cos(2)) c, a; ccx a, b, c; }
qreg q[2];
qreg r[2];
creg c[2];
h q;
cx q, r;
outer q[0], r[1], q[1];
delay(10) r[0];
barrier q, r[0];
measure q -> c;
measure r[0] -> c[1];
