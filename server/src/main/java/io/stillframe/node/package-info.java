/** Assembles a node from its parts, and makes sure that it runs only under the identity that its disk has earned. */
@NullMarked
package io.stillframe.node;

import org.jspecify.annotations.NullMarked;
