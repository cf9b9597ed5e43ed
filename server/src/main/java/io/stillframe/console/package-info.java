/**
 * A node's HTTP port: metrics, health, readiness and the read-only web console. The metadata leader summarises the
 * cluster once for all who ask, so the cost does not grow with the number of browsers and scrapers.
 */
@NullMarked
package io.stillframe.console;

import org.jspecify.annotations.NullMarked;
