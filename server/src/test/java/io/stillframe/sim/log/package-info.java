/** The write-ahead log against a model, through power cuts, killed processes and damaged files. */
@NullMarked
package io.stillframe.sim.log;

import org.jspecify.annotations.NullMarked;
