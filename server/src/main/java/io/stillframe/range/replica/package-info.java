/** One replica, and what all of a node's replicas run on: rounds, messages and the table that finds them. */
@NullMarked
package io.stillframe.range.replica;

import org.jspecify.annotations.NullMarked;
