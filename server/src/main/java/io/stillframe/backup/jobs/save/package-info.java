/**
 * The jobs that write no keys: backups, merged fulls and fingerprints. The commit that ends a backup's export fixes its files. So
 * every coordinator that publishes it, even a deposed one, names the same.
 */
@NullMarked
package io.stillframe.backup.jobs.save;

import org.jspecify.annotations.NullMarked;
