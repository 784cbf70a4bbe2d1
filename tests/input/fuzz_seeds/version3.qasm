OPENQASM 3.0;
include "stdgates.inc";
input float theta;
const int n = 4;
qubit[n] q;
bit[n] c = "0110";
array[float, 2, 2] a = {{1, 2}, {3, 4}};
gate g(t) x, y { gphase(t / 2); negctrl @ pow(0.5) @ h x, y; inv @ rzz(t) x, y; }
def f(qubit[2] r, mutable array[float, #dim = 2] b) -> uint[4] { b[1, 0] **= 2; g(b[1][0]) r[0], r[-1]; return sizeof(b, 1); }
let r = q[{3, 0}] ++ q[1:2];
reset q;
for int i in [0:n - 2] { if (c[i] && i % 2 == 1) continue; else ctrl @ pow(3) @ g(theta * i) r[3], r[2], r[i / 2]; }
int k = f(q[2:-1:1], a);
while (k > 0) { switch (k) { case 1, 2 { rx(angle[8](arccos(0.3))) q[:1]; } default { end; } } k -= 1; }
box[10ns] { delay[2us] q; }
c[0:1] = measure q[2:];
