/**
 * The Java client. Start with {@link io.stillframe.client.StillframeClient}. It sends each request straight to its
 * range's leader, rides out failovers, and never has a write applied twice. All of a client's state lives on one loop.
 */
@NullMarked
package io.stillframe.client;

import org.jspecify.annotations.NullMarked;
