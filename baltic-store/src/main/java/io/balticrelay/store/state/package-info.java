/** The key-value state files and the outbox. */
package io.balticrelay.store.state;
