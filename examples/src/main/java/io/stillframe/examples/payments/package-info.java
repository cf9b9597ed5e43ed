/** A payments service that applies each payment once and never overdraws an account. */
@NullMarked
package io.stillframe.examples.payments;

import org.jspecify.annotations.NullMarked;
