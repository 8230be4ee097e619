package io.balticrelay.testbed.fleet.child;

import java.net.InetSocketAddress;

/** The consecutive UDP ports of one device: its listen port, then those of its emulated NAT. */
public record PortBlock(InetSocketAddress firstAddress, int portCount) {}
