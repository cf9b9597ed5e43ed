/** Versions of keys on one node. One thread writes; any thread reads. */
@NullMarked
package io.stillframe.storage;

import org.jspecify.annotations.NullMarked;
