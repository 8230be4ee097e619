/** The segment files of a channel log: appending, reading and compression. */
package io.balticrelay.store.segment;
