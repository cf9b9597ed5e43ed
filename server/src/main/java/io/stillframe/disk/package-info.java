/** What the log, the store and backups all need of a file system. */
@NullMarked
package io.stillframe.disk;

import org.jspecify.annotations.NullMarked;
