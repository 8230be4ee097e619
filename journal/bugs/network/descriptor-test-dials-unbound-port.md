# A test dialed a TCP port that its endpoint had not bound

`SocketTransportTest.releasesDescriptors…` failed 5 of 100 repetitions over TCP with NIO, each without the expected `UNTRUSTED_PEER`. No descriptor had leaked.
The untrusted endpoint let the system select its UDP port, and another socket had the TCP port with that number. The product then only warns.
The test now dials the extra TCP ports, which the system selects: 400 of 400 repetitions pass.
