/**
 * Where a request's time goes. Every request has a {@link io.stillframe.trace.Trace}, which is also its reply, and code that makes
 * it wait names the {@link io.stillframe.trace.Stage}. Nothing here allocates, locks or decides anything.
 */
@NullMarked
package io.stillframe.trace;

import org.jspecify.annotations.NullMarked;
