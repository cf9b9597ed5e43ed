/** Keys, versions and the messages of the native protocol. Everything here is immutable. */
@NullMarked
package io.stillframe.protocol;

import org.jspecify.annotations.NullMarked;
