/** The channel log that the protocol uses: loading, recovery, verification and reads. */
package io.balticrelay.store.log;
