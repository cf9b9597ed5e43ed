/**
 * A schedule's merged fulls, and their proof against the live cluster. It runs beside the metadata leader, on the jobs' loop.
 *
 * <ul>
 *   <li>A merged full is proved only once every key was found equal in the cluster and in a chain that descends from it.
 *   <li>Whatever cannot be merged or proved ends in an exported full.
 * </ul>
 *
 * See journal/merged-fulls.md.
 */
@NullMarked
package io.stillframe.backup.merge;

import org.jspecify.annotations.NullMarked;
