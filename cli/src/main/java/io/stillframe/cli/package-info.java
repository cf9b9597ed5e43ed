/**
 * The {@code stillframe} command. Standard output holds only a command's answer, one JSON document with
 * {@code --json}; progress and errors go to standard error. The exit status is 0 when done, 1 when failed or refused,
 * and 2 for bad usage.
 */
@NullMarked
package io.stillframe.cli;

import org.jspecify.annotations.NullMarked;
