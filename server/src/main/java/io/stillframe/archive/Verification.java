package io.stillframe.archive;

import java.util.List;

/** What was read and found good, and what was not. The backups are sound only if there are no problems. */
public record Verification(List<String> backups, long files, long versions, long storedBytes, List<String> problems) {}
