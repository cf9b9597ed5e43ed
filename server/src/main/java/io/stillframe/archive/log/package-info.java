/**
 * The numbered log that gives a collection's changes one order. docs/backup-format.md describes its files.
 *
 * <ul>
 *   <li>A change is one entry, which is created only if its number is free.
 *   <li>An entry holds the whole state: a checkpoint's parts by name, and all that has changed since. So only the highest
 *       number is ever read, and nothing is replayed.
 *   <li>The highest entry is never deleted. A stale writer can create a trimmed number again, but nobody reads that, and
 *       it learns so because a write counts only once a new reading shows its effect. The one exception is a round without data.
 *   <li>Every file is stored under two names, and no name is written twice.
 * </ul>
 *
 * Nothing here knows which changes are allowed.
 */
@NullMarked
package io.stillframe.archive.log;

import org.jspecify.annotations.NullMarked;
