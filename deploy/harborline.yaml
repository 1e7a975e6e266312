# /etc/harborline/harborline.yaml. Each name is a flag: see `harborlined relay --help`.
# This file is the same on every machine. What differs goes in /etc/harborline/node.env:
#
#   on a coordinator    HARBORLINE_ID=0
#   on a relay          HARBORLINE_ID=eu-1
#                       HARBORLINE_REGION=eu
#                       HARBORLINE_LISTEN=203.0.113.7:7500
#                       HARBORLINE_WEB_HOST=eu-1.example.com

keys: /etc/harborline/keys
url: [c0.example.com:7400, c1.example.com:7400, c2.example.com:7400, c3.example.com:7400, c4.example.com:7400]

# Browsers need a public certificate for this machine's own name. If no page will call, delete these two, and the lines for browsers below.
web-cert: /etc/harborline/web/cert.pem
web-key: /etc/harborline/web/key.pem

coordinator:
  peers: [c0.example.com:7400, c1.example.com:7400, c2.example.com:7400, c3.example.com:7400, c4.example.com:7400]
  listen: ":7400"
  web: ":443" # for browsers
  data: /var/lib/harborline
  distances: /etc/harborline/distances.yaml
  # bucket: https://s3.eu-west-1.amazonaws.com/BUCKET/FOLDER # its key goes in node.env
  # webhook: https://app.example.com/harborline
  metrics: ":9400" # no TLS: open it only to your own network

relay:
  keys: /var/lib/harborline # it renews its identity there
  # capacity: 2000 # without it, what the machine is found to carry, up to 500: `harborline bench relay` prints what to put here and in `keys relay`
  capacity-mbps: 4000 # a cloud drops what is sent beyond its allowance, which for a small machine is 5,000
  browsers: 400 # for browsers: parties, of which a core takes about 270, or 200 on the portable path
  web-port: 443 # for browsers
  grace: 60s
  metrics: ":7590" # no TLS: open it only to your own network
