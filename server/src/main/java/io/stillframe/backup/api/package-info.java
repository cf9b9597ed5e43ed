/** What operators ask of the backup service, and what it answers. The metadata leader serves every call. */
@NullMarked
package io.stillframe.backup.api;

import org.jspecify.annotations.NullMarked;
