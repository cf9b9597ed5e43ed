/** One term as the metadata leader: the rows that it keeps, the commands that it answers, and the moves that it starts. */
@NullMarked
package io.stillframe.meta.leader;

import org.jspecify.annotations.NullMarked;
