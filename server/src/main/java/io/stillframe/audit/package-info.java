/** Compares replicas in the background, and has one rebuilt only if a majority contradicts it. No range waits for it. */
@NullMarked
package io.stillframe.audit;

import org.jspecify.annotations.NullMarked;
