/** File operations, block framing, the directory lock and group commit. */
package io.balticrelay.store.file;
