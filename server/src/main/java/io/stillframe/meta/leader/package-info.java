/**
 * One term as the metadata leader: the rows that it keeps, the commands that it answers, and the moves that it starts.
 *
 * <ul>
 *   <li>A term loads its rows and decides in memory. The rows reach the metadata group's log in the same order, and an
 *       answer waits until they are durable.
 *   <li>Jobs' protections and the GC threshold change on one loop and in one log, so neither can overtake the other.
 *   <li>The directory is a hint. A move looks at it, asks the range's leader for one step, and looks again. A move that
 *       is abandoned leaves a sound range.
 *   <li>Only the {@code RangeSurvey} outlasts a term. Until the stored directory has been read into it, no range moves or merges.
 *   <li>Only {@code Fitness} says whether a replica counts, and unknown means no.
 *   <li>The release that every node runs is noted once and for all.
 * </ul>
 *
 * <p>{@code Leader} runs on the control loop and {@code JobLeader} on the jobs' loop. Each table belongs to one of the
 * two, and the control loop never waits for the other.
 */
@NullMarked
package io.stillframe.meta.leader;

import org.jspecify.annotations.NullMarked;
