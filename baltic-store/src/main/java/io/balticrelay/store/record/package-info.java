/** The format of log records, and the position of their messages in a feed. */
package io.balticrelay.store.record;
