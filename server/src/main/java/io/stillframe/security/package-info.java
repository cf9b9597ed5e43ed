/** Makes a cluster's certificates. Private keys are readable only by their owner, and no file is ever overwritten. */
@NullMarked
package io.stillframe.security;

import org.jspecify.annotations.NullMarked;
