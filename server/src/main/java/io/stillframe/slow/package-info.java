/**
 * Says what the slowest requests waited for, and which keys are the busiest. No answer to a request rests on it.
 *
 * <table>
 *   <caption>From a request to a diagnosis</caption>
 *   <tr><th>Step</th><th>Class</th><th>Thread</th></tr>
 *   <tr><td>Count each request by its latency, and keep a few of each grade</td><td>{@code Recorder}</td><td>Any</td></tr>
 *   <tr><td>Note when the node had no core or no heap, and who used the machine</td><td>{@code Probe}, {@code Timeline}</td><td>The watch's</td></tr>
 *   <tr><td>Turn those requests' stages into waits, and add them up by the second</td><td>{@code Waits}, {@code Slot}, {@code History}</td><td>The watch's</td></tr>
 *   <tr><td>Ask all nodes</td><td>{@code Inquiry}</td><td>The jobs' loop</td></tr>
 *   <tr><td>Follow waits to other nodes, and find the backups' share</td><td>{@code CauseFinder}, {@code Machine}</td><td>A worker</td></tr>
 * </table>
 *
 * <p>See {@code journal/why-slow.md}.
 */
@NullMarked
package io.stillframe.slow;

import org.jspecify.annotations.NullMarked;
