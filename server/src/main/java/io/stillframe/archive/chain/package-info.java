/**
 * Manifests, and which backups combine to restore which times. It works on the backups that it is given: {@code inventory} knows
 * which are listed and sound.
 */
@NullMarked
package io.stillframe.archive.chain;

import org.jspecify.annotations.NullMarked;
