/** Which backups may go, and their removal. Stopping at any point leaves every listed backup restorable. */
@NullMarked
package io.stillframe.archive.prune;

import org.jspecify.annotations.NullMarked;
