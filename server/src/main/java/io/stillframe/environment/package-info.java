/** What a node takes from its machine, as arguments, so that the same code runs in production and in the simulator. */
@NullMarked
package io.stillframe.environment;

import org.jspecify.annotations.NullMarked;
