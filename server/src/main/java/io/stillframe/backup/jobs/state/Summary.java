package io.stillframe.backup.jobs.state;

import io.stillframe.archive.format.Section;
import io.stillframe.backup.work.Output;
import org.jspecify.annotations.Nullable;

/**
 * A row that stands for thousands of checkpoints.
 *
 * @param sum what they cover and add up to
 * @param list for a backup, the list of their pieces in its collection
 */
public record Summary(Output sum, @Nullable Section list) {}
