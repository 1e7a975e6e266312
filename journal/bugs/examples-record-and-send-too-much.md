# The examples recorded and sent more than was meant (PG1, PG6 to PG10, PG13, PG14, PG17, PG19, PG20)

**Found** by an independent test of the examples on screen.

| How it showed | Cause | Fix |
|---|---|---|
| A recording outlasted its doctor. A killed recorder's notice stayed, and Record was stuck. | The backend did not follow the call, or its recorder. | It stops a recording once nobody who may stop it is there, and removes a recorder that has failed. |
| A double click on Record saved half a second. | One button does both. | It rests for 1.5 s. |
| The interpreter got the nurse's photo. | A file went to everybody. | Its sender picks each receiver. |
| A file that was not saved vanished. The count of data began again. | A reload loses the page's memory. | The page warns first, and keeps the count for the tab. |
| A file moved at 1.4 kB a second, and nothing said why (PG16). | Only photos were hurried, and any other file gets what the pictures leave. | Its line says so, and has a Hurry button. |
| Back to live left the others frozen. | A board closes for all only where it was frozen. | A message closes the others. |
| Endings and refusals were codes. Nobody was told who left, or that recording had stopped. | No words had been written. | `words.js`, and notes. |
| An enlarged photo covered Leave. Odd names reversed a line, or were refused. Undo was always enabled. | | The photo covers only the pictures, and Escape closes it. Names are isolated, and lines counted. |

**Cost.** One more tap to send a file.

**Tests.** `clients/web/test/examples.test.mjs`. It does not cover the double click, the endings' words or the enlarged photo.
