# Bug 240: `"listen": "::0"` was refused beside an IPv4 host

**Symptom.** A model tester found it. A file that 34befef served with was refused for "different IP versions".

**Cause.** The check compared the text with `::`.

**Fix.** It parses the address. The IPv6 wildcard suits every host, and a mapped address counts as IPv4.

**Test.** `test_ipv6_address_that_serves_an_ipv4_host_is_accepted`.
