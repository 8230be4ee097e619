/** The message index of a channel log: feeds, sorted runs, checkpoints and tombstones. */
package io.balticrelay.store.index;
