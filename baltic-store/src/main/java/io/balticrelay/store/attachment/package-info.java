/** The files of attachments, and their hash trees. */
package io.balticrelay.store.attachment;
