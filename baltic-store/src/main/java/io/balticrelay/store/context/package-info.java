/** The services and limits that all files of one store share. */
package io.balticrelay.store.context;
