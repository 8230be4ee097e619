/**
 * Saves and fetches attachments: encrypted content under a hash tree, outside the logs, the version
 * vectors and {@code caughtUp}. No class here sees a key or plaintext.
 */
package io.balticrelay.protocol.attachment;
