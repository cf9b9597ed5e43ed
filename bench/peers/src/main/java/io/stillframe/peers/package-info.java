/** Drives Stillframe and the stores that it is compared with, all with the same traffic and the same checks. */
@NullMarked
package io.stillframe.peers;

import org.jspecify.annotations.NullMarked;
