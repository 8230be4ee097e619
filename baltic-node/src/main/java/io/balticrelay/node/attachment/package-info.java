/** The API for photos, drawings and other content that is too large for a message. */
package io.balticrelay.node.attachment;
