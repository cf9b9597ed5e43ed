/** Programs that use the Java client, and are no part of the product. */
@NullMarked
package io.stillframe.examples;

import org.jspecify.annotations.NullMarked;
