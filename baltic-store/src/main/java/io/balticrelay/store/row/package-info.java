/** The rows and pages of sorted runs, and their cache. */
package io.balticrelay.store.row;
