/**
 * Jobs as the metadata group stores them, and the {@code Term} in which a leader reads and writes them. The names of the stored
 * records' fields are part of the format.
 */
@NullMarked
package io.stillframe.backup.jobs.state;

import org.jspecify.annotations.NullMarked;
