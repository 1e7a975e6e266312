// One party of a call, in Kotlin: ClinicKt URL TOKEN OPTIONS.
import java.util.concurrent.atomic.AtomicInteger
import kotlin.concurrent.thread
import org.harborline.phone.*

val pictures = AtomicInteger()
val sounds = AtomicInteger()
val examined = AtomicInteger()
lateinit var chest: Track
@Volatile var moved = false
@Volatile var left = false

fun untilEnded(each: () -> Unit) = thread {
    try {
        while (true) each()
    } catch (e: Exception) {
        if (Phone.codeOf(e) != Phone.CodeEnded) throw e
    }
}

// talk sends until 60 more pictures and 100 more sounds have come, and enough() holds.
fun talk(call: Call, more: Boolean = true, enough: () -> Boolean = { true }) {
    val start = Phone.now()
    val wantedPictures = pictures.get() + 60
    val wantedSounds = sounds.get() + 100
    var heard = 0L
    var seen = 0L
    while (more && (pictures.get() < wantedPictures || sounds.get() < wantedSounds) || !enough()) {
        if (heard * 20000 <= Phone.now() - start) {
            call.writeAudio(Phone.now(), ByteArray(80) { 'c'.toByte() })
            chest.writeAudio(Phone.now(), ByteArray(80) { 'c'.toByte() })
            heard++
        }
        if (seen * 33333 <= Phone.now() - start) {
            val orders = call.orders()
            val picture = Picture()
            for (order in (0 until orders.count()).map(orders::get)) {
                picture.add(order.layer, order.key, order.ref, ByteArray((order.kbps * 1000 / 8 / 30).toInt()) { 'c'.toByte() })
            }
            call.writeVideo(Phone.now(), picture)
            seen++
        }
        Thread.sleep(2)
    }
}

fun signAndReturn(call: Call, id: Int) {
    val incoming = call.acceptFile(id)
    var text = ByteArray(0)
    while (true) text += incoming.read(1000, -1)?.takeIf { it.isNotEmpty() } ?: break
    text += ", signed".toByteArray()
    val outgoing = call.offerFile("tech", "signed.txt", "", text.size.toLong())
    outgoing.write(text, -1)
    outgoing.delivered(-1)
}

fun main(args: Array<String>) {
    Thread.setDefaultUncaughtExceptionHandler { _, e -> e.printStackTrace(); System.exit(1) }
    val sockets = AtomicInteger()
    val networks = Networks()
    networks.up("wifi") { sockets.incrementAndGet() } // where Android would call Network.bindSocket
    networks.up("dead") { throw java.io.IOException("this network has just gone") }
    val call = Phone.join(args[0], args[1], args[2], networks)
    call.accepted(30000)
    chest = call.publish("chest", "music", 0)
    val player = untilEnded {
        val frame = call.read(-1)
        check(frame.from == "tech" && frame.data.last() == 't'.toByte())
        (if (frame.track == "exam") examined else if (frame.video) pictures else sounds).incrementAndGet()
    }
    val listener = untilEnded {
        val event = call.nextEvent(-1)
        if ("\"bW92ZWQ=\"" in event) moved = true // "moved" in base64
        if ("\"TrackChange\"" in event) call.want("tech", "exam", true, 0)
        if ("\"FileOffer\"" in event) signAndReturn(call, event.substringAfter("\"ID\":").substringBefore(",").toInt())
        if ("\"Left\":true" in event || "\"Settled\"" in event) left = true
        if ("\"Forecast\"" !in event && "\"Decision\"" !in event) println(event)
    }
    talk(call)
    check(!call.recording())
    call.point("""{"Party": "tech", "Frame": 9}""")
    call.send("wifi".toByteArray())
    talk(call, more = false) { moved }
    talk(call) { examined.get() >= 150 }
    println(call.roster())
    call.send("cell".toByteArray())
    talk(call, more = false) { left }

    println("report: " + call.hangup(30000))
    player.join()
    listener.join()
    call.close()
    check(sockets.get() > 0)
    System.exit(0) // the threads that Go has called in on are not daemons
}
