/**
 * Runs production code on one thread, in virtual time. A seed decides every delay, fault and configuration, so the
 * same seed gives the same run. This package is the machinery; the packages below it are the scenarios.
 */
@NullMarked
package io.stillframe.sim;

import org.jspecify.annotations.NullMarked;
