OPENQASM 3.0;
qubit[3] q;
uint[64] u = 0xFFFFFFFFFFFFFFFF;
int[4] k = -8;
angle[64] a = -pi / 2;
angle[4] b = angle[4]("0110");
bit[4] c = ~bit[4](b) ^ "0011";
duration d = 2 * 40ns + 1us;
array[int, 2, 2] w = {{1, 2}, {3, 4}};
w[0:1, 0] = w[{1, 0}, 1];
u[0:3] = c;
u = rotl(u * u - k, 3) >> popcount(k) ** 2 | 1 << 63;
#pragma braket verbatim
ms(a / 3 + (b << 1), d / 100ns, int(a / b) + floor(7 / 2)) q[0], q[1:3:3][0];
