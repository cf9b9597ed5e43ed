package io.stillframe.archive;

import java.util.List;

/** What was read, and what is wrong with it. The backups are sound only if there are no problems. */
public record Verification(List<String> backups, long files, long versions, long storedBytes, List<String> problems) {}
