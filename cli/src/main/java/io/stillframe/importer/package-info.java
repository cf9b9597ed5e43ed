/**
 * The command's half of an import: it reads a file, sorts the rows on disk, and sends them to the nodes.
 *
 * <ul>
 *   <li>Every line has been checked, and every key is known to be single, before the cluster hears of the file.
 *   <li>A pipe is taken only with a count of its rows, or from a program whose exit status is known.
 *   <li>A key or value is stored exactly, or refused with its line. Nothing is guessed.
 *   <li>Memory does not grow with the file. Temporary files have no name, so even a killed command leaves none.
 *   <li>The command keeps no state. The job knows what has been loaded.
 * </ul>
 */
@NullMarked
package io.stillframe.importer;

import org.jspecify.annotations.NullMarked;
