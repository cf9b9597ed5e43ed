/** The one write-ahead log that all of the ranges on a node share. */
@NullMarked
package io.stillframe.wal;

import org.jspecify.annotations.NullMarked;
