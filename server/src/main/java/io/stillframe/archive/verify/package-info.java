/** Reads backups whole, and says what is wrong with them. An outage is not damage. */
@NullMarked
package io.stillframe.archive.verify;

import org.jspecify.annotations.NullMarked;
