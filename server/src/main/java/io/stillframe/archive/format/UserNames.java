package io.stillframe.archive.format;

import java.util.List;

/**
 * All that a backup saves of its cluster's named users. A reader only ever takes rights away by it, so whoever can write to a collection
 * gains none.
 *
 * @param admins those who had an admin's rights
 */
public record UserNames(List<String> revoked, List<String> admins) {}
